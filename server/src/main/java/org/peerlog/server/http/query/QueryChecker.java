package org.peerlog.server.http.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.Future;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.server.http.exchange.Bodies;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.DeadlineException;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.format.QueryRequest;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.OriginFacts;
import org.peerlog.supply.form.StoredWaivers;

/** Reads a request's query, waiting a moment if need be for the version that it names. */
public final class QueryChecker {
  /** A version from the other copy's verdict may be a moment from being readable at this one. */
  private static final Duration PIN_PATIENCE = Duration.ofMillis(500);

  /** The deadline is in the body, so until that is parsed it may be the shortest there is. */
  private static final Duration PARSE_PATIENCE = Duration.ofMillis(700);

  private static final long PIN_RETRY_MILLIS = 5;

  /** A short query is parsed without fuel, and is then at most this many times larger. */
  private static final long SHORT_EXPANSION = 64;

  /** The parser's passing copies of a text take up to this many bytes for each character. */
  private static final long COPIES_WHILE_PARSING = 8;

  private final Bodies bodies;
  private final JsonNode savedQueries;
  private final Supplier<Directory> directory;

  /** By name, so there are at most four for each saved query. */
  private final Map<String, Form> lastForms = new ConcurrentHashMap<>();

  /** By the number of a peer that is asked here. */
  private final Map<Integer, AtomicBoolean> hasManyWaivers = new ConcurrentHashMap<>();

  /**
   * @param checked null if the version can't be read yet
   */
  private record Attempt(QueryRequest request, @Nullable CheckedQuery checked) {}

  public QueryChecker(Bodies bodies, JsonNode savedQueries, Supplier<Directory> directory) {
    this.bodies = bodies;
    this.savedQueries = savedQueries;
    this.directory = directory;
  }

  /**
   * @param isOnlyRun false if the query is also to be proved or explained, which needs its
   *     constants
   */
  Future<?> check(Call call, boolean isOnlyRun, Function<CheckedQuery, Future<?>> use) {
    HttpServerRequest http = call.exchange().request();
    if (!http.method().equals(HttpMethod.POST)) {
      byte[] body = FormAddress.asBody(call.exchange().pathParameter("name"), http.uri());
      return persist(call, QueryRequest.read(body, this::form), isOnlyRun, use);
    }
    return bodies.read(
        call.exchange(),
        PARSE_PATIENCE,
        body -> QueryRequest.read(body, this::form),
        request -> persist(call, request, isOnlyRun, use));
  }

  private Form form(String name, Map<String, Value> values) {
    if (lastForms.get(name) instanceof Form last
        && last.withSubjectOf(values, directory.get()) instanceof Form form) {
      return form;
    }
    try {
      Form form = Form.of(savedQueries, name, values, directory.get());
      lastForms.put(name, form);
      return form;
    } catch (IllegalArgumentException e) {
      throw Refusal.invalid(String.valueOf(e.getMessage()));
    }
  }

  /** A form's asker has not seen its text, so a place in that would tell them nothing. */
  private static Query parse(Call call, QueryRequest request, Program program) {
    try {
      return Query.parse(request.queryFor(program), program, call.isOwner(), request.parameters());
    } catch (InvalidException e) {
      if (request.form() instanceof Form form) {
        if (request.asOf().get(call.peer().name().toString()) instanceof Long version) {
          throw Refusal.invalid(
              "the form `%s` does not fit the rules that %s had at version %d, so it can't be asked of that version. A record made then is of an earlier form, and can't be verified: %s"
                  .formatted(form.name(), call.peer().name(), version, e.diagnostic().problem()));
        }
        throw Refusal.invalid(
            "the form `%s` does not fit the rules of %s (its owner gets those that the standard forms need with `peerlog rules upgrade`): %s"
                .formatted(form.name(), call.peer().name(), e.diagnostic().problem()));
      }
      throw e;
    }
  }

  /** For a route with no verdict in which to say that the version is gone. */
  Future<?> checkSound(Call call, Function<CheckedQuery.Sound, Future<?>> use) {
    return check(
        call,
        /* isOnlyRun= */ false,
        checked ->
            switch (checked) {
              case CheckedQuery.Sound sound -> use.apply(sound);
              case CheckedQuery.Unread late when late.reason() == Missing.Reason.DEADLINE ->
                  throw Refusal.tooLarge(late.detail());
              case CheckedQuery.Unread gone ->
                  throw Refusal.invalid(
                      "as_of names a version of %s that can't be read: %s"
                          .formatted(call.peer().name(), gone.detail()));
            });
  }

  private Attempt attempt(Call call, QueryRequest request, boolean isOnlyRun, boolean mayShare) {
    String origin = call.peer().name().toString();
    Long version = request.asOf().get(origin);
    // An old program is parsed in one turn, and charged below. If many were parsed by turns, they
    // would fill the memory together before any was refused, and displace queries that are running.
    // It is read from the disk first, and a hang would keep every other request from its turn.
    Reading reading =
        version == null
            ? call.copy().open(new Pin.Latest())
            : Fuel.paidBy(
                (_, _) -> {},
                () -> call.copy().openWatched(Pin.named(version, request.notBefore().get(origin))));
    return new Attempt(
        request,
        switch (reading) {
          case Reading.Ready(Snapshot snapshot) -> {
            QueryRequest own = forOneAnswer(call, request, snapshot, isOnlyRun);
            yield sound(
                call,
                own,
                snapshot,
                program -> mayShare ? kept(call, own, program, /* mayMake= */ true) : null);
          }
          case Reading.VersionGone(String detail) ->
              new CheckedQuery.Unread(
                  request,
                  Query.columnsOf(request.query(), request.parameters()),
                  Missing.Reason.VERSION_GONE,
                  detail);
          case Reading.Unavailable _ -> null;
        });
  }

  private Future<?> persist(
      Call call, QueryRequest request, boolean isOnlyRun, Function<CheckedQuery, Future<?>> use) {
    if (request.toSign() != null && CsvAnswer.isWanted(call)) {
      throw Refusal.invalid("CSV has no place for a signature; ask for JSON");
    }
    return read(call, request, isOnlyRun).compose(attempt -> proceed(call, attempt, use));
  }

  private CheckedQuery sound(
      Call call, QueryRequest request, Snapshot snapshot, Function<Program, @Nullable Query> kept) {
    // A past version's rules can't be upgraded, and its records must stay verifiable.
    if (request.form() instanceof Form form
        && !form.fits(snapshot.program())
        && !request.asOf().containsKey(call.peer().name().toString())) {
      throw Refusal.invalid(
          "the standard rules of %s are older than 0.3.0, so the form `%s` could miss a finding; its owner must run `peerlog rules upgrade`"
              .formatted(call.peer().name(), form.name()));
    }
    if (request.form() instanceof Form form) {
      try {
        Text own = call.peer().name();
        form.check(
            snapshot,
            relation ->
                call.isOwner()
                    || snapshot
                        .currentProgram()
                        .exportsSince(
                            snapshot.program(), relation, export -> export.admits(own, own, own)));
      } catch (IllegalArgumentException e) {
        throw Refusal.invalid(String.valueOf(e.getMessage()));
      }
    }
    call.exchange().memory().reserve(snapshot.oldProgramBytes());
    snapshot.holdPrograms(call.exchange().memory(), call.peer().id());
    Query planned = kept.apply(snapshot.program());
    return new CheckedQuery.Sound(
        request,
        planned != null ? planned : parse(call, request, snapshot.program()),
        snapshot.version(),
        snapshot.program(),
        snapshot.currentProgram(),
        planned != null);
  }

  /**
   * @param isOnlyRun if not, the query must fetch the waivers, since a proof rests on its rows
   */
  private QueryRequest forOneAnswer(
      Call call, QueryRequest request, Snapshot origin, boolean isOnlyRun) {
    if (!(request.form() instanceof Form form)) {
      return request;
    }
    var facts =
        new OriginFacts(call.peer(), origin, version -> call.copy().open(new Pin.Served(version)));
    StoredWaivers waivers =
        isOnlyRun && form.isJudged()
            ? StoredWaivers.of(
                facts, hasManyWaivers.computeIfAbsent(call.peer().id(), _ -> new AtomicBoolean()))
            : null;
    return request.with(form.with(facts, waivers));
  }

  /**
   * The query as an instance of a kept shape, or null. One with a mistake is read again as it was
   * written, so that the message has the right place.
   */
  private static @Nullable Query kept(
      Call call, QueryRequest request, Program program, boolean mayMake) {
    if (!(QueryShape.of(request, program)
        instanceof QueryShape.WithSubject(var shape, var subject))) {
      return null;
    }
    KeptShapes shapes = KeptShapes.of(program);
    KeptShapes.Key key = shapes.keyOf(shape, call.peer().name(), call.isOwner());
    try {
      Query query = mayMake ? shapes.findOrMake(key) : shapes.find(key);
      return query == null || subject == null ? query : query.about(subject);
    } catch (InvalidException _) {
      return null;
    }
  }

  private Future<Attempt> read(Call call, QueryRequest request, boolean isOnlyRun) {
    Exchange exchange = call.exchange();
    // An old version's program may have to be parsed again.
    boolean isLatest = !request.asOf().containsKey(call.peer().name().toString());
    boolean mayShare = isOnlyRun && isLatest;
    if (mayShare && request.form() != null) {
      if (call.copy().open(new Pin.Latest()) instanceof Reading.Ready(Snapshot latest)
          && forOneAnswer(call, request, latest, isOnlyRun) instanceof QueryRequest own
          && kept(call, own, latest.program(), /* mayMake= */ false) instanceof Query query) {
        return Future.succeededFuture(new Attempt(request, sound(call, own, latest, _ -> query)));
      }
    } else if (isLatest && CheckedQuery.isShort(request)) {
      exchange.memory().reserve(SHORT_EXPANSION * request.query().length());
      return Future.succeededFuture(attempt(call, request, isOnlyRun, mayShare));
    }
    return exchange.compute(
        request.deadline(),
        () -> {
          long copies = COPIES_WHILE_PARSING * request.query().length();
          exchange.memory().reserve(copies);
          try {
            return attempt(call, request, isOnlyRun, mayShare);
          } catch (DeadlineException e) {
            return new Attempt(request, late(request, List.of(), e));
          } finally {
            exchange.memory().release(copies);
          }
        });
  }

  static CheckedQuery.Unread late(
      QueryRequest request, List<String> columns, DeadlineException cause) {
    return new CheckedQuery.Unread(
        request, columns, Missing.Reason.DEADLINE, String.valueOf(cause.getMessage()));
  }

  private Future<?> proceed(Call call, Attempt last, Function<CheckedQuery, Future<?>> use) {
    if (last.checked != null) {
      return use.apply(last.checked);
    }
    Exchange exchange = call.exchange();
    if (!call.copy().status().serving() || exchange.sinceArrival().compareTo(PIN_PATIENCE) > 0) {
      throw call.notServing();
    }
    return exchange
        .loop()
        .owner()
        .timer(PIN_RETRY_MILLIS)
        .compose(_ -> persist(call, last.request, /* isOnlyRun= */ false, use));
  }
}
