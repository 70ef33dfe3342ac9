package org.peerlog.server.node.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.Engine;
import org.peerlog.datalog.engine.EngineHost;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SecretSeed;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.Summary;
import org.peerlog.supply.form.SummaryAnswer;
import org.peerlog.supply.sweep.SweepGuard;

/**
 * Audits a made-up consortium on the caller's thread, so that the JVM loads and links the code of a
 * query before any deadline is running. A worker would do that in the middle of its first queries,
 * and hold up all those behind them. See journal/first-seconds.md.
 *
 * <p>Invariant: it shares nothing with the node. It has its own engines, clock and memory, and no
 * socket, store or disclosure log.
 */
public final class QueryWarmUp {
  private static final Peer ASKED = new Peer(0, Value.of("a"), 0, 1);
  private static final Peer SUPPLIER = new Peer(1, Value.of("b"), 2, 3);
  private static final int NODES = 4;
  private static final long MEMORY_BYTES = 16 << 20;
  private static final long CACHE_BYTES = 1 << 20;
  private static final Duration DEADLINE = Duration.ofSeconds(10);

  /** On its own clock, so that a path is learnt from one query and used by the next. */
  private static final long PAUSE_MILLIS = 2000;

  private static final List<String> QUERIES =
      List.of(
          "?- source(\"P0\", X, M), status@M(X, S).",
          "?- N = count { X, M : source(\"P0\", X, M), not certified@M(X) }.",
          """
          r(X, M) :- component("P0", X, M, _, _).
          r(X, M) :- r(A, B), component@B(A, X, M, _, _).
          ?- r(X, M).
          """);

  private final Program rules = Program.parse(StandardRules.text());
  private final MemoryBudget memory = new MemoryBudget(MEMORY_BYTES);
  private final Directory directory =
      new Directory(
          1,
          IntStream.range(0, NODES)
              .mapToObj(id -> new NodeAddress(id, "n" + id, "", id, ""))
              .toList(),
          List.of(ASKED, SUPPLIER));
  private final SplittableRandom random = new SplittableRandom(0);
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final List<Engine> engines = new ArrayList<>();
  private long nowMillis;

  private QueryWarmUp() {
    var ofAsked = new Reading.Ready(new WarmUpFacts(rules, SUPPLIER.name(), 1));
    var ofSupplier = new Reading.Ready(new WarmUpFacts(rules, ASKED.name(), 2));
    PathSettings paths = PathSettings.of(CACHE_BYTES, PathSettings.USUAL_DEEP);
    for (int node = 0; node < NODES; node++) {
      var context =
          new SiteContext(
              node,
              () -> directory,
              (peer, _) -> peer.equals(ASKED) ? ofAsked : ofSupplier,
              Planner::of,
              _ -> {},
              SweepGuard.within(Guesses.UNLIMITED),
              EngineLimits.usual(NODES),
              memory,
              new ExpansionCache(CACHE_BYTES, SecretSeed.VALUE),
              new Hints(paths, new byte[] {(byte) node}, () -> nowMillis));
      engines.add(new Engine(context, new Host(node)));
    }
  }

  public static List<Verdict> run() {
    JsonNode forms = standardForms();
    var warmUp = new QueryWarmUp();
    List<Verdict> verdicts = new ArrayList<>();
    QUERIES.forEach(query -> verdicts.add(warmUp.ask(query, null)));
    Value part = Value.of("P0");
    for (Form form :
        List.of(
            Form.of(forms, "upstream", Map.of("part", part), warmUp.directory),
            Form.of(
                forms,
                "where-used",
                Map.of("part", part, "maker", ASKED.name()),
                warmUp.directory))) {
      verdicts.add(warmUp.ask(form.queryFor(warmUp.rules), form));
    }
    return verdicts;
  }

  private static JsonNode standardForms() {
    try (InputStream in = Form.class.getResourceAsStream("/standard/saved-queries.json")) {
      return new JsonMapper().readTree(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Verdict ask(String text, @Nullable Form form) {
    Query query = Query.parse(text, rules, /* owner= */ false);
    var question =
        new Question(
            ASKED, "auditor", /* isOwner= */ false, query, Map.of(), WarmUpFacts.TODAY, DEADLINE);
    var request = new Request(question);
    try (MemoryAccount account = memory.open(question.asker())) {
      Summary summary = form == null ? null : form.summary(ASKED.name(), question.today(), account);
      Queries.Admitted answer =
          summary == null
              ? request
              : new SummaryAnswer(request, summary, () -> summary, ASKED.name(), () -> false);
      answer.start(request);
      do {
        workUntil(nowMillis + PAUSE_MILLIS);
      } while (engines.getFirst().footprint().coordinators() > 0);
      return request.verdict.join();
    }
  }

  private void workUntil(long endMillis) {
    while (nowMillis < endMillis) {
      if (deliveries.poll() instanceof Runnable delivery) {
        delivery.run();
      } else if (engines.stream().anyMatch(Engine::hasWork)) {
        engines.forEach(Engine::work);
      } else {
        nowMillis = engines.stream().mapToLong(Engine::wakesAt).reduce(endMillis, Math::min);
      }
    }
  }

  /** Both ends of one query. Its rows go nowhere. */
  private final class Request implements Queries.Admitted, Queries.Client {
    private final long id = random.nextLong();
    private final Question question;
    private final CompletableFuture<Verdict> verdict = new CompletableFuture<>();

    Request(Question question) {
      this.question = question;
    }

    @Override
    public long queryId() {
      return id;
    }

    @Override
    public void start(Queries.Client client) {
      engines.getFirst().ask(id, question, client);
    }

    @Override
    public void cancel() {
      engines.getFirst().cancel(id);
    }

    @Override
    public void rows(List<Row> rows) {}

    @Override
    public void confirmed() {}

    @Override
    public void refused(Queries.Busy busy) {}

    @Override
    public void verdict(Verdict reached) {
      verdict.complete(reached);
    }
  }

  private final class Host implements EngineHost, Links {
    private final int self;

    Host(int self) {
      this.self = self;
    }

    @Override
    public Links links() {
      return this;
    }

    @Override
    public long nowMillis() {
      return nowMillis;
    }

    @Override
    public long randomLong() {
      return random.nextLong();
    }

    @Override
    public void crashed(long query, RuntimeException error) {
      throw error;
    }

    @Override
    public void send(int node, byte[] frame) {
      deliveries.add(() -> engines.get(node).receive(self, frame));
    }

    @Override
    public void flush() {}

    @Override
    public void probe(int node) {}

    @Override
    public boolean isCongested(int node) {
      return false;
    }
  }
}
