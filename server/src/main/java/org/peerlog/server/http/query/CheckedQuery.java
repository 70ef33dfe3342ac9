package org.peerlog.server.http.query;

import io.vertx.core.Future;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Ordering;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.format.QueryRequest;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.SortedRows;
import org.peerlog.supply.form.Summary;
import org.peerlog.supply.form.SummaryAnswer;

/** What came of reading a request's query by its origin's rules, at the version that it names. */
sealed interface CheckedQuery {
  /** A query of up to this many characters takes about a millisecond to read, at the most. */
  int SHORT_CHARACTERS = 1024;

  static boolean isShort(QueryRequest request) {
    return request.query().length() <= SHORT_CHARACTERS;
  }

  /**
   * @param current the latest rules, whose exports apply even to an old version
   * @param isPlanned whether it shares the plans of one of the {@link KeptShapes}
   */
  record Sound(
      QueryRequest request,
      Query query,
      long version,
      Program program,
      Program current,
      boolean isPlanned)
      implements CheckedQuery {
    Question askedIn(Call call) {
      return new Question(
              call.peer(),
              call.caller().alias(),
              call.isOwner(),
              query,
              request.asOf(),
              request.epochsByVersion(),
              request.notBefore(),
              request.today(),
              request.deadline(),
              Duration.ZERO,
              Evidence.NONE,
              request.fresh(),
              new Question.ReadBy(version, program))
          .after(call.exchange().sinceArrival());
    }

    /**
     * Plans the query, or one that was made from it, before the engine needs it. A short one is
     * left to the engine, which is quicker than going to another thread.
     */
    Future<?> prepare(Call call, Question question) {
      if (isPlanned || isShort(request)) {
        return Future.succeededFuture();
      }
      Planner planner = Planner.of(program);
      Predicate<String> mayRead =
          Planner.readableAt(call.peer().name(), program, current, question.isOwner());
      call.exchange().onEnd(() -> planner.forget(question.query()));
      return call.exchange()
          .compute(
              request.deadline(),
              () -> {
                planner.prepare(question.query(), question.evidence(), current, mayRead);
                return planner;
              });
    }

    /** Puts the query's {@code order by} and {@code limit}, if it has any, before the client. */
    Queries.Admitted sorted(Call call, Query asked, Queries.Admitted admitted) {
      if (!(asked.ordering() instanceof Ordering ordering)) {
        return admitted;
      }
      Supplier<Summary> rows = () -> new SortedRows(columns(), ordering, call.exchange().memory());
      return summed(call, rows.get(), rows, admitted);
    }

    Queries.Admitted summed(
        Call call, Summary summary, Supplier<Summary> newSummary, Queries.Admitted admitted) {
      Duration lastRowBy = request.deadline().plus(AnswerStream.GRACE.dividedBy(2));
      BooleanSupplier isLate = () -> call.exchange().sinceArrival().compareTo(lastRowBy) > 0;
      var answer = new SummaryAnswer(admitted, summary, newSummary, call.peer().name(), isLate);
      return request.form() instanceof Form form ? answer.of(form) : answer;
    }

    /** Null unless it is a form whose rows are worked out from its query's. */
    @Nullable Summary summary(Call call) {
      if (!(request.form() instanceof Form form)) {
        return null;
      }
      call.exchange().memory().allowPaging();
      return form.summary(call.peer().name(), request.today(), call.exchange().memory());
    }

    List<String> columns() {
      return query.columns().stream().map(Term.Variable::name).toList();
    }
  }

  /**
   * The query never ran: without its version's rules it has no meaning, or it was too long to read
   * by its deadline.
   *
   * @param columns none if the deadline passed before the text had been read
   */
  record Unread(QueryRequest request, List<String> columns, Missing.Reason reason, String detail)
      implements CheckedQuery {}
}
