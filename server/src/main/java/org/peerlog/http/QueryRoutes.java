package org.peerlog.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Future;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.api.Verdict;
import org.peerlog.http.format.AnswerLines;
import org.peerlog.http.format.QueryRequest;
import org.peerlog.language.Query;
import org.peerlog.language.Term;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.store.Snapshot;

/** Checks a query against its origin's rules, has it admitted, and streams the answer. */
final class QueryRoutes {
  /** A version from the other copy's verdict may be a moment from being readable at this one. */
  private static final Duration PIN_PATIENCE = Duration.ofMillis(500);

  private static final long PIN_RETRY_MILLIS = 5;

  private final Queries queries;
  private final Bodies bodies;
  private final AnswerStream.Shared streams;

  /** A request, and what came of reading its query at the version that it names. */
  private sealed interface Checked {
    record Sound(QueryRequest request, Query query) implements Checked {}

    record Gone(QueryRequest request, String detail) implements Checked {}

    record NotYet(QueryRequest request) implements Checked {}
  }

  QueryRoutes(Services services, Bodies bodies, Limits limits) {
    this.queries = services.queries();
    this.bodies = bodies;
    MeterRegistry metrics = services.metrics();
    this.streams =
        new AnswerStream.Shared(
            new Backlog(limits.backlogBytes(), metrics),
            limits.patience(),
            answers(metrics, "complete"),
            answers(metrics, "incomplete"),
            metrics.counter("peerlog.http.answers.cancelled"));
  }

  Future<?> query(Call call) {
    return bodies.read(
        call.exchange(),
        body -> check(call, QueryRequest.read(body)),
        checked -> answer(call, checked));
  }

  private static Checked check(Call call, QueryRequest request) {
    Long version = request.asOf().get(call.peer().name().toString());
    return switch (call.copy().open(version == null ? new Pin.Latest() : new Pin.AsOf(version))) {
      case Reading.Ready(Snapshot snapshot) ->
          new Checked.Sound(
              request, Query.parse(request.query(), snapshot.program(), call.isOwner()));
      case Reading.VersionGone(String detail) -> new Checked.Gone(request, detail);
      case Reading.Unavailable _ -> new Checked.NotYet(request);
    };
  }

  private Future<?> answer(Call call, Checked checked) {
    return switch (checked) {
      case Checked.Sound(QueryRequest request, Query query) -> run(call, request, query);
      case Checked.Gone(QueryRequest request, String detail) -> versionGone(call, request, detail);
      case Checked.NotYet(QueryRequest request) -> tryAgain(call, request);
    };
  }

  private Future<?> run(Call call, QueryRequest request, Query query) {
    var asker = new Question.Asker(call.caller().name(), call.isOwner());
    Duration timeLeft = request.deadline().minus(call.exchange().sinceArrival());
    var question =
        new Question(
            call.peer(),
            asker,
            query,
            request.asOf(),
            timeLeft.isNegative() ? Duration.ZERO : timeLeft);
    var stream = new AnswerStream(call, request, columns(query), streams);
    switch (queries.ask(question, stream)) {
      case Queries.Admitted admitted -> stream.start(admitted);
      case Queries.Busy(Duration retryAfter) -> throw Refusal.busy(retryAfter);
    }
    return Future.succeededFuture();
  }

  private Future<?> tryAgain(Call call, QueryRequest request) {
    Exchange exchange = call.exchange();
    if (!call.copy().status().serving() || exchange.sinceArrival().compareTo(PIN_PATIENCE) > 0) {
      throw call.notServing();
    }
    return exchange
        .loop()
        .owner()
        .timer(PIN_RETRY_MILLIS)
        .compose(_ -> exchange.inBackground(() -> check(call, request)))
        .compose(checked -> answer(call, checked));
  }

  private static Future<?> versionGone(Call call, QueryRequest request, String detail) {
    Verdict gone = AnswerStream.unfinished(call, Missing.Reason.VERSION_GONE, detail, 0);
    // No columns: without that version's rules, the query has no meaning.
    ByteBuffer lines = new AnswerLines(List.of()).finish(gone, null, request.profile());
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
