package org.peerlog.datalog.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Generations;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.supply.sweep.SweepGuard;

/**
 * Runs two queries at once on three engines, and damages the frames of one as the input says. That
 * reaches far deeper than random frames, which no engine would recognise. Whatever happens, nothing
 * but a {@link MalformedException} is thrown, the damaged query gets a verdict, no private fact
 * leaves its node, and the other query's answer is exact, as is that of one asked afterwards.
 *
 * <p>In a second pass there are five engines, and a query that fans out, so that batches travel as
 * sealed batches. Their seals are clear, since a hostile sender can seal what it likes.
 *
 * <p>The input is a list of edits: which frame, what to do, where, how many bytes, and the bytes.
 */
public final class MessageFuzzer {
  private static final int NODES = 5;

  /** The first few supply each other in a ring. */
  private static final int RING = 3;

  private static final long VICTIM = 1;
  private static final long BYSTANDER = 2;
  private static final long LATECOMER = 3;
  private static final int DEADLINE_MILLIS = 3000;
  private static final int TICK_MILLIS = 500;

  /** A member's word may keep a node out of use for this long. */
  private static final int SHUNNED_MILLIS = 2000;

  private static final int MOST_STEPS_IN_A_TICK = 300;

  /** In the private relation {@code statut}, whose name is one edit away from an exported one. */
  private static final String SECRET = "a-private-fact";

  private static final int LONGEST_EDIT = 7;

  @SuppressWarnings("InlineFormatString") // A whole program reads better under a name.
  private static final String RULES =
      """
      .export source, status, breadth, supplied, survey, poll.
      bom("k%1$d", "k%2$d", p%2$d). bom("k%1$d", "m%1$d", p%1$d).
      certified("k1"). certified("m2"). statut("m%1$d", "%3$s").
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      supplied(P) :- bom(P, _, _).
      status(P, good) :- certified(P).
      status(P, leaf) :- bom(_, P, S), not supplied@S(P).
      breadth(P, N) :- bom(P, _, _), N = count { X : source(P, X, _) }.
      member(p1). member(p2). member(p3). member(p4).
      poll(X, M) :- member(M), supplied@M(X), not status@M(X, good), X != "".
      survey(X, M, N) :- member(S), poll@S(X, M), breadth@M(X, N).
      """;

  private static final List<Program> PROGRAMS =
      IntStream.range(0, NODES)
          .mapToObj(i -> Program.parse(RULES.formatted(i, (i + 1) % RING, SECRET)))
          .toList();

  private static final List<Planner> PLANNERS = PROGRAMS.stream().map(Planner::new).toList();

  private static final Audit CHAIN =
      new Audit(
          "?- source(\"k0\", X, M), not status@M(X, good), breadth@p1(\"k1\", N).",
          List.of("k0 p0 6", "k2 p2 6", "m0 p0 6", "m1 p1 6"),
          RING);

  private static final Audit FAN =
      new Audit("?- survey(X, M, N).", List.of("k2 p2 6", "k3 p3 7", "k4 p4 7"), NODES);

  /** Node K has peer pK; the replicas are on nodes that never answer. */
  private static final Directory DIRECTORY =
      new Directory(
          1,
          IntStream.range(0, 4 * NODES)
              .mapToObj(i -> new NodeAddress(i, "n" + i, "", 0, ""))
              .toList(),
          IntStream.range(0, NODES)
              .mapToObj(i -> new Peer(i, new Text(("p" + i).getBytes(UTF_8)), i, i + 6))
              .toList());

  private record Audit(Query query, List<String> answer, int nodes) {
    Audit(String text, List<String> answer, int nodes) {
      this(Query.parse(text, PROGRAMS.getFirst()), answer, nodes);
    }
  }

  private record InFlight(int from, int to, byte[] frame) {}

  private record Edit(int frame, int kind, int place, byte[] bytes) {}

  private record RulesOnly(Program program) implements Snapshot {
    @Override
    public long version() {
      return 1;
    }

    @Override
    public Program currentProgram() {
      return program;
    }

    @Override
    public Page read(Index index, Value[] key) {
      return Page.EMPTY;
    }

    @Override
    public long epoch() {
      return 1;
    }

    @Override
    public boolean isUnchanged(int keyHash, long otherVersion) {
      return true;
    }

    @Override
    public long generation() {
      return Generations.of(program);
    }
  }

  private final Audit audit;
  private final List<Engine> engines = new ArrayList<>();
  private final ArrayDeque<InFlight> network = new ArrayDeque<>();
  private final ArrayDeque<Runnable> losses = new ArrayDeque<>();
  private final List<Edit> edits = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private int victimsFrames;
  private int bundles;
  private long nowMillis;

  private MessageFuzzer(Audit audit, byte[] input) {
    this.audit = audit;
    for (var in = ByteBuffer.wrap(input); in.remaining() >= 4; ) {
      int frame = in.get() & 0x3F;
      int kind = in.get() & 0x7;
      int place = in.get() & 0xFF;
      var bytes = new byte[Math.min(in.get() & LONGEST_EDIT, in.remaining())];
      in.get(bytes);
      edits.add(new Edit(frame, kind, place, bytes));
    }
    for (int node = 0; node < audit.nodes; node++) {
      var context =
          new SiteContext(
              node,
              () -> DIRECTORY,
              (peer, _) -> new Reading.Ready(new RulesOnly(PROGRAMS.get(peer.id()))),
              program -> PLANNERS.get(PROGRAMS.indexOf(program)),
              _ -> {},
              SweepGuard.within(Guesses.UNLIMITED),
              EngineLimits.usual(0),
              new MemoryBudget(1 << 20),
              new ExpansionCache(1 << 14, node),
              Hints.none());
      engines.add(new Engine(context, new Machine(node)));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    new MessageFuzzer(CHAIN, input).run();
    new MessageFuzzer(FAN, input).run();
  }

  private void run() {
    Answer victim = ask(VICTIM);
    checkUnharmed(ask(BYSTANDER));
    await(victim, 0);
    nowMillis += SHUNNED_MILLIS;
    checkUnharmed(ask(LATECOMER));
    if (edits.isEmpty() && (bundles > 0) != audit.equals(FAN)) {
      throw new AssertionError("it is the fan, and that alone, that should travel as parcels");
    }
  }

  private void checkUnharmed(Answer answer) {
    Verdict verdict = await(answer, nowMillis);
    if (!verdict.isComplete() || !List.copyOf(answer.rows).equals(audit.answer)) {
      throw new AssertionError("another query got " + answer.rows + ", " + verdict);
    }
  }

  private Verdict await(Answer answer, long askedAt) {
    while (answer.verdict == null) {
      if (nowMillis > askedAt + DEADLINE_MILLIS + 1000) {
        throw new AssertionError("no verdict a second after the deadline");
      }
      for (int step = 0; step < MOST_STEPS_IN_A_TICK && step(); step++) {}
      nowMillis += TICK_MILLIS;
    }
    return answer.verdict;
  }

  private Answer ask(long query) {
    var answer = new Answer();
    Peer origin = DIRECTORY.peers().getFirst();
    var question =
        new Question(
            origin,
            "auditor",
            /* isOwner= */ false,
            audit.query,
            Map.of(),
            Dates.TODAY,
            Duration.ofMillis(DEADLINE_MILLIS));
    engines.getFirst().ask(query, question, answer);
    return answer;
  }

  private boolean step() {
    if (losses.poll() instanceof Runnable loss) {
      loss.run();
    }
    InFlight next = network.poll();
    if (next != null && next.to >= 0 && next.to < audit.nodes) {
      try {
        engines.get(next.to).receive(next.from, next.frame);
      } catch (MalformedException refused) {
        // A worker counts it and goes on.
      }
    }
    boolean busy = engines.stream().anyMatch(Engine::hasWork);
    engines.forEach(Engine::work);
    return busy || next != null;
  }

  /** The query's id is left alone: ids are secret, so nobody can aim at another's query. */
  private void damageAndSend(int from, int to, byte[] original) {
    var sent = new InFlight(from, to, original);
    int number = victimsFrames++;
    for (Edit edit : edits) {
      if (edit.frame != number) {
        continue;
      }
      byte[] frame = sent.frame;
      int at = Long.BYTES + edit.place % (frame.length - Long.BYTES + 1);
      switch (edit.kind) {
        case 0 -> sent = new InFlight(sent.from, sent.to, splice(frame, at, 0, edit.bytes));
        case 1 -> sent = new InFlight(sent.from, sent.to, splice(frame, at, 1, edit.bytes));
        case 2 ->
            sent = new InFlight(sent.from, sent.to, splice(frame, at, frame.length, edit.bytes));
        case 3 -> network.add(sent);
        case 4 ->
            sent = new InFlight(sent.from, (sent.from + 1 + edit.place % 2) % audit.nodes, frame);
        case 5 -> sent = new InFlight((sent.to + 1 + edit.place % 2) % audit.nodes, sent.to, frame);
        default ->
            sent =
                new InFlight(sent.from, sent.to, splice(frame, at, edit.bytes.length, edit.bytes));
      }
    }
    network.add(sent);
  }

  private static byte[] splice(byte[] frame, int at, int removed, byte[] inserted) {
    int rest = Math.min(frame.length, at + removed);
    return ByteBuffer.allocate(at + inserted.length + frame.length - rest)
        .put(frame, 0, at)
        .put(inserted)
        .put(frame, rest, frame.length - rest)
        .array();
  }

  private static final class Answer implements AnswerListener {
    final TreeSet<String> rows = new TreeSet<>();
    @Nullable Verdict verdict;

    @Override
    public void rows(List<Row> found) {
      for (Row row : found) {
        rows.add(String.join(" ", Arrays.stream(row.values()).map(Value::toString).toList()));
      }
    }

    @Override
    public void verdict(Verdict given) {
      if (verdict != null) {
        throw new AssertionError("two verdicts");
      }
      verdict = given;
    }
  }

  private final class Machine extends FakeHost {
    private final int node;

    Machine(int node) {
      super(() -> nowMillis, random);
      this.node = node;
    }

    @Override
    public Seals seals() {
      return audit.equals(FAN) ? new ClearSeals(node) : Seals.NONE;
    }

    @Override
    public void probe(int other) {
      if (DIRECTORY.node(other) == null) {
        losses.add(() -> engines.get(node).lost(other));
      }
    }

    @Override
    public void send(int to, byte[] frame) {
      probe(to);
      bundles += edits.isEmpty() && Codec.decode(frame) instanceof Message.Bundle ? 1 : 0;
      if (new String(frame, UTF_8).contains(SECRET)) {
        throw new AssertionError("a private fact left node " + node);
      }
      if (Codec.queryOf(frame) == VICTIM) {
        damageAndSend(node, to, frame);
      } else {
        network.add(new InFlight(node, to, frame));
      }
    }
  }
}
