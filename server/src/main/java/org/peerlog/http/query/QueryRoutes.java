package org.peerlog.http.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.api.Verdict;
import org.peerlog.http.exchange.Bodies;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.exchange.Limits;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.format.AnswerLines;
import org.peerlog.http.format.QueryRequest;
import org.peerlog.language.Program;
import org.peerlog.language.Query;
import org.peerlog.language.ast.Term;
import org.peerlog.plan.Explanation;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.store.Snapshot;
import org.peerlog.value.Value;

/**
 * Checks a query against its origin's rules, and then streams its answer, proves a row of it, or
 * explains it.
 */
public final class QueryRoutes {
  /** A version from the other copy's verdict may be a moment from being readable at this one. */
  private static final Duration PIN_PATIENCE = Duration.ofMillis(500);

  private static final long PIN_RETRY_MILLIS = 5;

  private final Queries queries;
  private final Bodies bodies;
  private final AnswerStream.Shared streams;

  /** A request, and what came of reading its query at the version that it names. */
  private sealed interface Checked {
    record Sound(QueryRequest request, Query query, Program program, Program current)
        implements Checked {}

    record Gone(QueryRequest request, String detail) implements Checked {}

    record NotYet(QueryRequest request) implements Checked {}
  }

  private interface Then<T extends Checked> {
    Future<?> serve(Call call, T checked);
  }

  public QueryRoutes(Queries queries, Bodies bodies, Limits limits, MeterRegistry metrics) {
    this.queries = queries;
    this.bodies = bodies;
    this.streams =
        new AnswerStream.Shared(
            new Backlog(limits.backlogBytes(), metrics),
            limits.patience(),
            answers(metrics, "complete"),
            answers(metrics, "incomplete"),
            metrics.counter("peerlog.http.answers.cancelled"));
  }

  public Future<?> query(Call call) {
    return serve(call, this::run, QueryRoutes::versionGone);
  }

  public Future<?> why(Call call) {
    return serve(call, this::prove, QueryRoutes::refuseGone);
  }

  public Future<?> explain(Call call) {
    return serve(call, QueryRoutes::describe, QueryRoutes::refuseGone);
  }

  private Future<?> serve(Call call, Then<Checked.Sound> sound, Then<Checked.Gone> gone) {
    return bodies.read(
        call.exchange(),
        body -> check(call, QueryRequest.read(body)),
        checked -> answer(call, checked, sound, gone));
  }

  private static Checked check(Call call, QueryRequest request) {
    Long version = request.asOf().get(call.peer().name().toString());
    return switch (call.copy().open(version == null ? new Pin.Latest() : new Pin.AsOf(version))) {
      case Reading.Ready(Snapshot snapshot) ->
          new Checked.Sound(
              request,
              Query.parse(request.query(), snapshot.program(), call.isOwner()),
              snapshot.program(),
              snapshot.currentProgram());
      case Reading.VersionGone(String detail) -> new Checked.Gone(request, detail);
      case Reading.Unavailable _ -> new Checked.NotYet(request);
    };
  }

  private Future<?> answer(
      Call call, Checked checked, Then<Checked.Sound> sound, Then<Checked.Gone> gone) {
    return switch (checked) {
      case Checked.Sound query -> sound.serve(call, query);
      case Checked.Gone version -> gone.serve(call, version);
      case Checked.NotYet(QueryRequest request) ->
          tryAgain(call, request).compose(again -> answer(call, again, sound, gone));
    };
  }

  private Future<?> run(Call call, Checked.Sound checked) {
    return call.exchange()
        .await(queries.admit(question(call, checked)))
        .map(
            admission ->
                switch (admission) {
                  case Queries.Admitted admitted -> {
                    new AnswerStream(call, checked.request, columns(checked.query), streams)
                        .start(admitted);
                    yield admitted;
                  }
                  case Queries.Busy(Duration retryAfter) -> throw Refusal.busy(retryAfter);
                });
  }

  private Future<?> prove(Call call, Checked.Sound checked) {
    Value[] row = checked.request.row();
    if (row == null) {
      throw Refusal.invalid(
          "the body has no row; add the one to prove, as in \"row\": [\"B-220\", \"rivet-co\"]");
    }
    Exchange exchange = call.exchange();
    var prover = new Prover(queries);
    if (exchange.response().closeHandler(_ -> prover.cancel()).closed()) {
      prover.cancel();
    }
    return exchange
        .await(prover.prove(question(call, checked), row))
        .compose(proof -> exchange.inBackground(() -> Buffer.buffer(Prover.toJson(proof))))
        .compose(json -> exchange.reply("application/json", json));
  }

  private static Future<?> describe(Call call, Checked.Sound checked) {
    return call.exchange()
        .inBackground(
            () ->
                Explanation.of(
                    checked.query,
                    checked.program,
                    checked.current,
                    call.peer().name(),
                    call.isOwner()))
        .compose(
            explanation -> {
              ObjectNode reply = Json.object().put("plan", explanation.plan());
              explanation.warnings().forEach(reply.putArray("warnings")::add);
              return call.exchange().reply(reply);
            });
  }

  private static Question question(Call call, Checked.Sound checked) {
    var asker = new Question.Asker(call.caller().name(), call.isOwner());
    return new Question(
            call.peer(), asker, checked.query, checked.request.asOf(), checked.request.deadline())
        .after(call.exchange().sinceArrival());
  }

  private static Future<Checked> tryAgain(Call call, QueryRequest request) {
    Exchange exchange = call.exchange();
    if (!call.copy().status().serving() || exchange.sinceArrival().compareTo(PIN_PATIENCE) > 0) {
      throw call.notServing();
    }
    return exchange
        .loop()
        .owner()
        .timer(PIN_RETRY_MILLIS)
        .compose(_ -> exchange.inBackground(() -> check(call, request)));
  }

  private static Future<?> refuseGone(Call call, Checked.Gone gone) {
    return Future.failedFuture(
        Refusal.invalid(
            "as_of names a version of %s that can't be read: %s"
                .formatted(call.peer().name(), gone.detail)));
  }

  private static Future<?> versionGone(Call call, Checked.Gone gone) {
    Verdict verdict = AnswerStream.unfinished(call, Missing.Reason.VERSION_GONE, gone.detail, 0);
    // No columns: without that version's rules, the query has no meaning.
    ByteBuffer lines = new AnswerLines(List.of()).finish(verdict, null, gone.request.profile());
    return call.exchange().reply(AnswerStream.CONTENT_TYPE, AnswerStream.wrap(lines));
  }

  private static List<String> columns(Query query) {
    return query.columns().stream().map(Term.Variable::name).toList();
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
