package org.peerlog.server.http.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.plan.compiler.Explanation;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.DeadlineException;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.supply.form.Summary;

/** Streams a query's answer, proves a row of it, or explains it. */
public final class QueryRoutes {
  private final Queries queries;
  private final QueryChecker checker;
  private final AnswerStream.Shared streams;

  public QueryRoutes(
      Queries queries,
      QueryChecker checker,
      Supplier<RecordSignature.Signer> signer,
      HttpLimits limits,
      MeterRegistry metrics) {
    this.queries = queries;
    this.checker = checker;
    this.streams =
        new AnswerStream.Shared(
            signer,
            limits.patience(),
            answers(metrics, "complete"),
            answers(metrics, "incomplete"),
            Counter.builder("peerlog.http.answers.cancelled")
                .description("Answers whose client hung up, or stopped reading")
                .register(metrics));
  }

  public Future<?> query(Call call) {
    call.exchange().strandedWhen(call.copy()::isStuck);
    return checker.check(
        call,
        /* isOnlyRun= */ true,
        checked ->
            switch (checked) {
              case CheckedQuery.Sound sound ->
                  sound
                      .prepare(call, sound.askedIn(call))
                      .compose(
                          _ -> run(call, sound).mapEmpty(),
                          failure ->
                              failure instanceof DeadlineException late
                                  ? UnreadAnswer.send(
                                          call,
                                          QueryChecker.late(sound.request(), sound.columns(), late),
                                          streams)
                                      .mapEmpty()
                                  : Future.failedFuture(failure));
              case CheckedQuery.Unread unread -> UnreadAnswer.send(call, unread, streams);
            });
  }

  public Future<?> why(Call call) {
    call.exchange().strandedWhen(call.copy()::isStuck);
    return checker.checkSound(call, checked -> prove(call, checked));
  }

  public Future<?> explain(Call call) {
    call.exchange().strandedWhen(call.copy()::isStuck);
    return checker.checkSound(call, checked -> describe(call, checked));
  }

  private Future<?> run(Call call, CheckedQuery.Sound checked) {
    call.exchange().memory().allowedFor(checked.request().deadline().toMillis());
    if (call.exchange().memory().shouldHoldBack()) {
      throw Refusal.outOfMemory();
    }
    Summary summary = checked.summary(call);
    List<String> columns = summary == null ? checked.columns() : summary.columns();
    return call.exchange()
        .await(queries.admit(checked.askedIn(call)))
        .compose(
            admission ->
                switch (admission) {
                  case Queries.Admitted admitted -> {
                    call.exchange().memory().partOf(admitted.queryId());
                    var sorted = checked.sorted(call, checked.query(), admitted);
                    var query = summed(call, checked, summary, sorted);
                    new AnswerStream(call, checked, columns, query, streams).start();
                    yield Future.succeededFuture();
                  }
                  case Queries.Busy(Duration retryAfter) -> throw Refusal.busy(retryAfter);
                });
  }

  private static Queries.Admitted summed(
      Call call, CheckedQuery.Sound checked, @Nullable Summary summary, Queries.Admitted query) {
    return summary == null
        ? query
        : checked.summed(call, summary, () -> requireNonNull(checked.summary(call)), query);
  }

  private Future<?> prove(Call call, CheckedQuery.Sound checked) {
    Value[] row = checked.request().row();
    if (row == null) {
      throw Refusal.invalid(
          "the body has no row; add the one to prove, as in \"row\": [\"B-220\", \"rivet-co\"]");
    }
    return new Prover(queries, call, checked)
        .proveAsJson(row)
        .compose(json -> call.exchange().reply("application/json", json));
  }

  private static Future<?> describe(Call call, CheckedQuery.Sound checked) {
    return call.exchange()
        .compute(
            checked.request().deadline(),
            () ->
                Explanation.of(
                    checked.query(),
                    checked.program(),
                    checked.current(),
                    call.peer().name(),
                    call.isOwner()))
        .compose(
            explanation -> {
              ObjectNode reply = Json.object().put("plan", explanation.plan());
              if (checked.request().form() != null) {
                reply.put("query", checked.request().queryFor(checked.program()));
              }
              explanation.warnings().forEach(reply.putArray("warnings")::add);
              return call.exchange().reply(reply);
            });
  }

  private static Timer answers(MeterRegistry metrics, String status) {
    return Timer.builder("peerlog.http.answers")
        .description("From a query's arrival to its verdict")
        .tag("status", status)
        .serviceLevelObjectives(
            LongStream.of(10, 30, 100, 300, 1_000, 3_000, 10_000, 30_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new))
        .register(metrics);
  }
}
