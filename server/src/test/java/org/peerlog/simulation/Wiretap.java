package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.RecordEntries;
import org.peerlog.datalog.engine.WalkEntries;
import org.peerlog.datalog.engine.path.PathForgeries;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.BatchReader;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Heights;
import org.peerlog.datalog.engine.wire.Inquiry;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;

/** Sees every frame, and so knows what no node can: whether any is still on its way. */
final class Wiretap {
  private record Attempt(long query, long id) {}

  private record Numbered(long query, int originNode, long number) {}

  /** Hears of the checks and the starts that go to another node, as they are sent. */
  interface PathListener {
    void checked(long query, int node, List<SubgoalId> links);

    void started(long query, int node, CallHeader header, SubgoalId link);

    void repliedInWalk(long query);
  }

  /** One frame, from when it is sent until the first of its duplicates reaches an engine. */
  final class Passage {
    private final int from;
    private final int to;
    private final Message message;

    private Passage(int from, int to, Message message) {
      this.from = from;
      this.to = to;
      this.message = message;
    }

    void arrivesAt(long arrival) {
      stalls.add(message.query(), scheduler.now(), arrival);
    }

    void arrived() {
      calls.arrived(to, message);
      Set<Passage> ofAttempt = underway(message.query(), message.attempt());
      // A visit is under way until a reply to it has arrived, or to a later one without calls,
      // after which its calls are made again.
      boolean first = message instanceof Visit || ofAttempt.remove(this);
      if (message instanceof VisitReply reply) {
        ofAttempt.removeIf(
            each ->
                each.to == from
                    && each.message instanceof Visit it
                    && (it.id() == reply.visit()
                        || (it.id() < reply.visit() && reply.records().length() == 0)));
      }
      if (message instanceof Message.Bundle bundle) {
        for (Message.SealedBatch sealedBatch : bundle.sealedBatches()) {
          underway(bundle.query(), bundle.attempt()).remove(sealedBatches.remove(sealedBatch.id()));
        }
      }
      scheduler.trace(() -> "  arrives" + (first ? " " : " (perhaps again) ") + this);
    }

    @Override
    public String toString() {
      String detail =
          switch (message) {
            case Message.Ledgered ledgered -> Long.toHexString(ledgered.id());
            case Message.Report report ->
                "%d consumed %s produced %s waiting %s %s"
                    .formatted(
                        report.sequence(),
                        Arrays.stream(report.consumed()).mapToObj(Long::toHexString).toList(),
                        report.produced().stream()
                            .map(sent -> Long.toHexString(sent.id()))
                            .toList(),
                        Arrays.toString(report.waiting()),
                        report.failures());
            case Message.Bundle bundle ->
                bundle.sealedBatches().stream()
                    .map(sealedBatch -> Long.toHexString(sealedBatch.id()))
                    .toList()
                    .toString();
            case Visit visit ->
                "%d %s checks %s"
                    .formatted(visit.id(), WalkEntries.read(visit.calls()), visit.checks());
            case VisitReply reply ->
                "%d %s %s %s"
                    .formatted(
                        reply.visit(),
                        RecordEntries.read(reply.records()),
                        reply.peers(),
                        reply.failures());
            default -> message.toString();
          };
      return "n%d>n%d %x/%x %s %s"
          .formatted(
              from,
              to,
              message.query(),
              message.attempt(),
              message.getClass().getSimpleName(),
              detail);
    }
  }

  final Calls calls = new Calls();
  final Stalls stalls = new Stalls();

  @Nullable PathListener pathListener;

  private final Scheduler scheduler;
  private final Map<Attempt, Set<Passage>> underway = new HashMap<>();

  /** By id. A sealed batch is under way while it lies at the origin too. */
  private final Map<Long, Passage> sealedBatches = new HashMap<>();

  /** The id of each attempt that has left its origin, by the low byte of its number. */
  private final Map<Numbered, Long> ids = new HashMap<>();

  /** Pairs of an attempt and a node that it has sent checks to. */
  private final Set<List<Long>> checkedNodes = new HashSet<>();

  private final Offers offers = new Offers();
  private long frames;
  private long sealed;
  private long visits;
  private long longVisits;
  private long twinPolls;
  private long asks;
  private long lessons;
  private long heights;
  private long tableCalls;
  private long unopened;
  private long fingerprint;

  Wiretap(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Passage sent(int from, int to, byte[] frame) {
    frames++;
    if (SampleQueryFrames.SENT.isBound()) {
      SampleQueryFrames.SENT.get().add(frame);
    }
    fingerprint =
        31 * fingerprint
            + Arrays.hashCode(new long[] {scheduler.now(), from, to, Arrays.hashCode(frame)});
    Message message = Codec.decode(frame);
    var passage = new Passage(from, to, message);
    calls.sent(from, message);
    scheduler.trace(() -> "sent " + passage);
    if (message instanceof Message.Bundle bundle && !bundle.letters().isEmpty()) {
      checkedNodes.add(List.of(bundle.attempt(), (long) to));
      for (Message.Letter letter : bundle.letters()) {
        List<SubgoalId> links =
            PathForgeries.checkedBy(
                letter.node() == from ? letter.bytes() : unsealed(letter.bytes()));
        if (!links.isEmpty()) {
          requireNonNull(pathListener).checked(bundle.query(), to, links);
        }
      }
    }
    if (mustArrive(from, message)) {
      underway(message.query(), message.attempt()).add(passage);
    }
    if (message instanceof Message.Opening opening && opening.terms().length > 0) {
      Terms terms = Terms.decode(opening.terms());
      if (from == terms.route().originNode()) {
        ids.put(new Numbered(message.query(), from, terms.nonce() & 0xFF), message.attempt());
      }
    }
    if (message instanceof Message.Work work) {
      offers.read(work, to);
    }
    if (message instanceof Message.TableCalls calls) {
      tableCalls++;
      offers.queries.add(calls.query());
    }
    twinPolls += message instanceof Message.Poll poll && poll.attempt() < 0 ? 1 : 0;
    if (message instanceof Visit visit) {
      visits++;
      lessons += visit.lessons() instanceof int[] taught ? taught.length : 0;
      asks += visit.consults().asks().size();
      longVisits += visit.isLong() ? 1 : 0;
      offers.queries.add(visit.query());
      if (!visit.checks().isEmpty()) {
        List<SubgoalId> links = visit.checks().stream().map(Visit.Check::link).toList();
        requireNonNull(pathListener).checked(visit.query(), to, links);
      }
    }
    if (message instanceof VisitReply reply) {
      for (byte code : reply.heights()) {
        heights += code == Heights.UNKNOWN ? 0 : 1;
      }
    }
    if (message instanceof VisitReply reply && !reply.paths().replies().isEmpty()) {
      requireNonNull(pathListener).repliedInWalk(reply.query());
    }
    if (message instanceof Message.Report report) {
      report.sealedBatches().forEach(sealedBatch -> sent(from, report, sealedBatch));
    }
    return passage;
  }

  private void sent(int from, Message.Report report, Message.SealedBatch sealedBatch) {
    sealed++;
    var work =
        new Message.Work(
            report.query(),
            report.attempt(),
            sealedBatch.id(),
            Terms.KNOWN,
            report.criticalPath(),
            0,
            unsealed(sealedBatch.sealed()));
    var passage = new Passage(from, sealedBatch.node(), work);
    sealedBatches.put(sealedBatch.id(), passage);
    underway(work.query(), work.attempt()).add(passage);
    offers.read(work, sealedBatch.node());
  }

  private static byte[] unsealed(byte[] sealed) {
    var in = new ByteReader(sealed);
    in.getLong(); // The simulated seal.
    return in.getBytes();
  }

  /** A query may end before a frame that has only checks, or only the replies to them. */
  private boolean mustArrive(int from, Message message) {
    return switch (message) {
      case Message.Ledgered _ -> true;
      case Visit visit -> visit.calls().length > 0 || !visit.consults().asks().isEmpty();
      case Message.Bundle bundle -> !bundle.sealedBatches().isEmpty() || bundle.letters().isEmpty();
      case Message.Report report ->
          report.consumed().length > 0
              || !report.produced().isEmpty()
              || !report.peers().isEmpty()
              || !report.failures().isEmpty()
              || !checkedNodes.contains(List.of(report.attempt(), (long) from));
      default -> false;
    };
  }

  void countUnopened() {
    unopened++;
  }

  long visits() {
    return visits;
  }

  long twinPolls() {
    return twinPolls;
  }

  long asks() {
    return asks;
  }

  long lessons() {
    return lessons;
  }

  long heights() {
    return heights;
  }

  long longVisits() {
    return longVisits;
  }

  long tableCalls() {
    return tableCalls;
  }

  long sealedBatches() {
    return sealed;
  }

  long unopened() {
    return unopened;
  }

  /**
   * Subqueries, answers, releases and reports that were sent and have not arrived, or never will.
   */
  List<Passage> inFlight(long query, int askedAt, int attempt) {
    return ids.get(new Numbered(query, askedAt, attempt & 0xFF)) instanceof Long id
        ? List.copyOf(underway(query, id))
        : List.of();
  }

  /** 0 if nothing of that attempt has left its origin. */
  long idOf(long query, int askedAt, int attempt) {
    return ids.getOrDefault(new Numbered(query, askedAt, attempt & 0xFF), 0L);
  }

  long queriesWithOffers() {
    return offers.queries.size();
  }

  long frames() {
    return frames;
  }

  /** Of every frame's bytes, ends and time. */
  long fingerprint() {
    return fingerprint;
  }

  private Set<Passage> underway(long query, long attempt) {
    return underway.computeIfAbsent(new Attempt(query, attempt), _ -> new LinkedHashSet<>());
  }

  private final class Offers implements Batch {
    final Set<Long> queries = new HashSet<>();
    private final MemoryAccount memory = new MemoryBudget(1L << 60).open(new Asker(0, "wiretap"));
    private long query;

    private int node;

    void read(Message.Work work, int to) {
      node = to;
      query = work.query();
      BatchReader.read(work.batch(), new CallHeaders(memory), this);
    }

    @Override
    public void call(CallHeader header, int caller, int callee, long tag, Row binding) {
      if (header.kind() == CallHeader.Kind.OFFER
          || header.kind() == CallHeader.Kind.OFFER_AND_FORWARD) {
        queries.add(query);
      }
    }

    @Override
    public void answer(long inbox, long tag, Row answer) {}

    @Override
    public void continued(long inbox, long tag, long digest, Row answer) {}

    @Override
    public void edge(long inbox, long parent, long child) {}

    @Override
    public void complete(long inbox, long tag) {}

    @Override
    public void failed(long inbox, long tag) {}

    @Override
    public void inquiry(Inquiry inquiry) {}

    @Override
    public void consult(long site, int number, Row goal, int caller, int callee, Row binding) {}

    @Override
    public void consulted(long site, int number, @Nullable Row answers) {}

    @Override
    public void hint(CallHeader header, long tag, Row path) {}

    @Override
    public void start(CallHeader header, long tag, SubgoalId link, long proof) {
      requireNonNull(pathListener).started(query, node, header, link);
    }
  }
}
