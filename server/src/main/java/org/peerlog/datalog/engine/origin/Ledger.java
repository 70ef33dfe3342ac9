package org.peerlog.datalog.engine.origin;

import static org.peerlog.datalog.value.Invariants.check;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.LevelCounts;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.SecretSeed;

/**
 * Termination detection for one attempt: which messages are known to be produced, and not yet known
 * to be consumed.
 *
 * <p>Invariant: the reports applied so far are a consistent cut. Each site's are applied in its own
 * order, and none before the messages that it consumed are known. So an empty ledger means that
 * nothing is in flight, whatever was delayed, reordered or duplicated.
 *
 * <p>A message is known by a name that includes its sender, and only its addressee can consume it.
 * So whatever a member reports, a message between two honest nodes stays here until it is done.
 */
final class Ledger {
  /** A {@link #sample} lists messages one by one until they are for so many peers. */
  private static final int MOST_SAMPLED = 16_384;

  /** By their scrambled names, since members choose those. */
  private final Long2ObjectMap<Outstanding> outstanding = new Long2ObjectLinkedOpenHashMap<>();

  /** The pairs of nodes between which any message is outstanding. */
  private final Long2ObjectMap<Pair> pairs = new Long2ObjectLinkedOpenHashMap<>();

  private final LevelCounts outstandingByLevel = new LevelCounts();
  private final Int2ObjectMap<SiteReports> sites = new Int2ObjectLinkedOpenHashMap<>();

  private final ArrayDeque<SiteReports> ready = new ArrayDeque<>();

  /** For each level, the nodes with waits there, and the report that last said so. */
  private final TreeMap<Integer, Int2IntLinkedOpenHashMap> waiting = new TreeMap<>();

  private int deepestFailure = -1;
  private long heldBytes;

  /** How many peers the outstanding messages are for, besides the first of each. */
  private long otherPeers;

  record Outstanding(int sender, Message.Produced message) {}

  record Applied(int node, Message.Report report) {}

  record Release(int node, int level, int throughReport) {}

  private static final class Pair {
    Outstanding newest;
    int messages;

    Pair(Outstanding first) {
      newest = first;
    }
  }

  /** The reports of one site that have arrived and wait for their turn. */
  private static final class SiteReports {
    final int node;
    final long site;
    final Int2ObjectMap<Message.Report> held = new Int2ObjectAVLTreeMap<>();
    int next;
    int[] waitingLevels = {};

    /** How many of the messages that the next report consumed have been found to be known. */
    int knownCauses;

    /** The name of a message that the next report consumed, and that is not known yet. */
    @Nullable Long blockedBy;

    SiteReports(int node, long site) {
      this.node = node;
      this.site = site;
    }
  }

  void produce(int sender, Message.Produced message) {
    long name = Message.nameOf(sender, message.id());
    var entry = new Outstanding(sender, message);
    if (outstanding.put(SecretSeed.scramble(name), entry) instanceof Outstanding repeated) {
      count(repeated, -1);
    }
    count(entry, 1);
    if (sites.get(message.node()) instanceof SiteReports reports
        && reports.blockedBy != null
        && reports.blockedBy == name) {
      reports.blockedBy = null;
      ready.add(reports);
    }
  }

  /**
   * Holds a report that is no duplicate for {@link #applyNext}. Returns false if it shows that the
   * node has lost its tables.
   */
  boolean receive(int node, Message.Report report) {
    SiteReports reports = sites.get(node);
    if (reports == null) {
      reports = new SiteReports(node, report.site());
      sites.put(node, reports);
    }
    if (reports.site != report.site()) {
      return false;
    }
    reports.held.put(report.sequence(), report);
    heldBytes += report.memoryBytes();
    if (report.sequence() == reports.next) {
      ready.add(reports);
    }
    return true;
  }

  boolean hasHeardFrom(int node) {
    return sites.containsKey(node);
  }

  boolean isDuplicate(int node, Message.Report report) {
    return sites.get(node) instanceof SiteReports reports
        && reports.site == report.site()
        && (report.sequence() < reports.next || reports.held.containsKey(report.sequence()));
  }

  /** Applies one report whose turn has come, if there is one. */
  @Nullable Applied applyNext() {
    while (ready.poll() instanceof SiteReports reports) {
      Message.Report report = reports.held.get(reports.next);
      if (report != null && causesAreKnown(reports, report)) {
        reports.held.remove(reports.next++);
        reports.knownCauses = 0;
        heldBytes -= report.memoryBytes();
        if (!reports.held.isEmpty()) {
          ready.add(reports);
        }
        apply(reports, report);
        return new Applied(reports.node, report);
      }
    }
    return null;
  }

  /**
   * The waits that may now be decided: those with nothing outstanding, waiting or missing below
   * them.
   */
  List<Release> takeReleases() {
    if (waiting.isEmpty()
        || Math.max(outstandingByLevel.deepest(), deepestFailure) > waiting.lastKey()) {
      return List.of();
    }
    var deepest = waiting.pollLastEntry();
    return deepest.getValue().int2IntEntrySet().stream()
        .map(entry -> new Release(entry.getIntKey(), deepest.getKey(), entry.getIntValue()))
        .toList();
  }

  /**
   * After {@link #takeReleases}, this means that the attempt is over: any wait that is left rests
   * on a failure.
   */
  boolean isSettled() {
    check(
        outstanding.isEmpty() == (outstandingByLevel.deepest() < 0),
        "the counts by level disagree with the outstanding messages");
    return outstanding.isEmpty();
  }

  boolean hasWaits() {
    return !waiting.isEmpty();
  }

  long memoryBytes() {
    // Two records for each message.
    return heldBytes + Message.ENTRY_BYTES * (2L * outstanding.size() + otherPeers);
  }

  Collection<Outstanding> outstanding() {
    return outstanding.values();
  }

  /**
   * The oldest outstanding messages, which are usually all, and otherwise also one for each pair of
   * nodes. A member can report millions, so whatever looks again and again must look only at these.
   */
  Collection<Outstanding> sample() {
    if (outstanding.size() + otherPeers <= MOST_SAMPLED) {
      return outstanding.values();
    }
    List<Outstanding> sample = new ArrayList<>();
    long peers = 0;
    for (Outstanding each : outstanding.values()) {
      peers += each.message.peerCount();
      if (peers > MOST_SAMPLED) {
        break;
      }
      sample.add(each);
    }
    for (Pair pair : pairs.values()) {
      Message.Produced whole = pair.newest.message;
      var forOnePeer = new Message.Produced(whole.id(), whole.node(), whole.level(), whole.peer());
      sample.add(new Outstanding(pair.newest.sender, forOnePeer));
    }
    return sample;
  }

  boolean hasOutstanding(int sender, int receiver) {
    return pairs.containsKey(keyOfPair(sender, receiver));
  }

  /**
   * The node on whose word a message is still outstanding: its sender, unless the addressee's
   * reports wait for another node to report what it has sent.
   */
  int witnessOf(Outstanding each) {
    return sites.get(each.message.node()) instanceof SiteReports reports
            && reports.blockedBy != null
        ? Message.senderOf(reports.blockedBy)
        : each.sender;
  }

  private void count(Outstanding entry, int change) {
    outstandingByLevel.add(entry.message.level(), change);
    otherPeers += (long) change * entry.message.otherPeers().size();
    long key = keyOfPair(entry.sender, entry.message.node());
    Pair pair = pairs.get(key);
    if (pair == null) {
      pair = new Pair(entry);
      pairs.put(key, pair);
    } else if (change > 0) {
      pair.newest = entry;
    }
    pair.messages += change;
    if (pair.messages == 0) {
      pairs.remove(key);
    }
  }

  private static long keyOfPair(int sender, int receiver) {
    return (long) sender << Integer.SIZE | Integer.toUnsignedLong(receiver);
  }

  /** It goes on where it last stopped, since the causes may become known one at a time. */
  private boolean causesAreKnown(SiteReports reports, Message.Report report) {
    for (; reports.knownCauses < report.consumed().length; reports.knownCauses++) {
      long name = report.consumed()[reports.knownCauses];
      if (!(outstanding.get(SecretSeed.scramble(name)) instanceof Outstanding sent
          && sent.message.node() == reports.node)) {
        reports.blockedBy = name;
        return false;
      }
    }
    return true;
  }

  private void apply(SiteReports reports, Message.Report report) {
    for (long name : report.consumed()) {
      if (outstanding.remove(SecretSeed.scramble(name)) instanceof Outstanding done) {
        count(done, -1);
      }
    }
    for (Message.Produced message : report.produced()) {
      produce(reports.node, message);
    }
    for (Message.Failure failure : report.failures()) {
      deepestFailure = Math.max(deepestFailure, failure.level());
    }
    for (int level : reports.waitingLevels) {
      waiting.computeIfPresent(
          level,
          (_, nodes) -> {
            nodes.remove(reports.node);
            return nodes.isEmpty() ? null : nodes;
          });
    }
    heldBytes +=
        (long) Message.ENTRY_BYTES * (report.waiting().length - reports.waitingLevels.length);
    reports.waitingLevels = report.waiting();
    for (int level : report.waiting()) {
      waiting
          .computeIfAbsent(level, _ -> new Int2IntLinkedOpenHashMap())
          .put(reports.node, report.sequence());
    }
  }
}
