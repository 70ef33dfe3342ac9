package org.peerlog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.AnswerListener;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.Route;
import org.peerlog.engine.wire.Terms;

/** One try at a query, along one route, from its first message until its ledger is settled. */
final class Attempt {
  /** How long the ledger may stand still before links are probed. Doubles while nothing moves. */
  private static final long STALL_MILLIS = 250;

  private static final long MAX_STALL_MILLIS = 1000;

  /** Stands for the peer of a release, which is for a whole node. */
  private static final int ANY_PEER = -1;

  /** Among more nodes, the news of a good end is worth holding until it can share packets. */
  private static final int FEW_NODES = 16;

  final int number;
  final Route route;
  final long startedAt;

  private final CoordinatorContext office;
  private final long query;
  private final ResultCollector tally;
  private final byte[] terms;
  private final Ledger ledger = new Ledger();
  private final BatchRelay batchRelay = new BatchRelay();
  private final ArrayDeque<BatchRelay.Sack> leaving = new ArrayDeque<>(0);
  private final IntSet nodes = new IntLinkedOpenHashSet();
  private final Set<Missing> missing = new LinkedHashSet<>();
  private long nextId;
  private long leavingBytes;
  private boolean isWide;
  private long stallMillis = STALL_MILLIS;
  private long movedAt;
  private long checkAt;

  Attempt(CoordinatorContext office, long query, int number, Terms terms, ResultCollector tally) {
    this.office = office;
    this.query = query;
    this.number = number;
    this.tally = tally;
    this.terms = terms.encode();
    this.nextId = office.freshId();
    this.route = terms.route();
    this.startedAt = office.nowMillis();
    this.movedAt = startedAt;
    this.checkAt = startedAt + stallMillis;
  }

  void start(Question question, Pinning pinning, long millisLeft) {
    long id = nextId++;
    ledger.produce(
        office.node(), new Message.Produced(id, office.node(), 0, question.origin().id()));
    nodes.add(office.node());
    office.openSite(
        new Message.Work(query, number, id, terms, CriticalPath.START, millisLeft, new byte[0]),
        question);
    for (int node : pinning.versionPins().keySet()) {
      nodes.add(node);
      send(
          node,
          new Message.VersionPins(
              query, number, terms, millisLeft, pinning.versionPins().get(node)));
    }
  }

  /**
   * Returns false if the attempt is spoilt: a node lost its tables, or a peer was seen at two
   * versions.
   */
  boolean receive(int node, Message.Report report, AnswerListener listener) {
    if (ledger.isDuplicate(node, report)) {
      return true;
    }
    nodes.add(node);
    if (!ledger.receive(node, report)) {
      return false;
    }
    sort(node, report);
    while (ledger.applyNext() instanceof Ledger.Applied(int sender, Message.Report applied)) {
      if (!tally.add(applied)) {
        return false;
      }
      stallMillis = STALL_MILLIS;
      movedAt = office.nowMillis();
      checkAt = movedAt + stallMillis;
      applied.failures().forEach(failure -> missing.add(failure.missing()));
      for (Message.Produced message : applied.produced()) {
        nodes.add(message.node());
        // Only now may the origin's site see this batch: the versions that it rests on are known.
        if (message.node() == office.node() && sender != office.node()) {
          office.deliver(
              sender,
              new Message.Work(
                  query, number, message.id(), terms, applied.criticalPath(), 0, applied.batch()));
        }
      }
      tally.deliver(applied.rows(), listener);
      listener.progress(applied.criticalPath().queuedMillis());
    }
    for (Ledger.Release release : ledger.takeReleases()) {
      long id = nextId++;
      ledger.produce(
          office.node(), new Message.Produced(id, release.node(), release.level(), ANY_PEER));
      send(
          release.node(),
          new Message.Release(query, number, id, release.level(), release.throughReport()));
    }
    return true;
  }

  /** A sealed batch goes on before its report is applied, as it would have if sent directly. */
  private void sort(int node, Message.Report report) {
    long wasDueAt = batchRelay.dueAt();
    batchRelay.receive(node, report.sealedBatches(), report.criticalPath(), office.nowMillis());
    if (batchRelay.dueAt() < wasDueAt) {
      office.wakeAt(query, Math.max(office.nowMillis(), batchRelay.dueAt()));
    }
  }

  /** A bundle waits for a congested link, or one member could flood the link to another. */
  void sendRoundIfDue(long millisLeft) {
    long now = office.nowMillis();
    if (batchRelay.dueAt() <= now) {
      BatchRelay.Round round = batchRelay.takeRound(now);
      isWide = round.isWide();
      for (BatchRelay.Sack sack : round.sacks()) {
        leaving.add(sack);
        leavingBytes += sack.bytes;
      }
    }
    for (int left = leaving.size(); left > 0; left--) {
      BatchRelay.Sack sack = leaving.remove();
      nodes.add(sack.node);
      if (office.isCongested(sack.node)) {
        leaving.add(sack);
        continue;
      }
      leavingBytes -= sack.bytes;
      byte[] needed = termsFor(sack.node);
      send(
          sack.node,
          new Message.Bundle(
              query, number, needed, sack.criticalPath, millisLeft, isWide, sack.sealedBatches));
    }
  }

  long memoryBytes() {
    return ledger.memoryBytes() + batchRelay.memoryBytes() + leavingBytes;
  }

  private byte[] termsFor(int node) {
    return ledger.hasHeardFrom(node) ? Terms.KNOWN : terms;
  }

  boolean isSettled() {
    return ledger.isSettled();
  }

  /** A node's trouble may outrun the report that names it, and it too must be told of the end. */
  void involve(int node) {
    nodes.add(node);
  }

  boolean involves(int node) {
    return nodes.contains(node);
  }

  List<Missing> missing() {
    return List.copyOf(missing);
  }

  /** The peers that still owe work. */
  IntSet debtors() {
    IntSet peers = new IntLinkedOpenHashSet();
    ledger.debts().forEach(debt -> peers.add(debt.message().peer()));
    peers.remove(ANY_PEER);
    return peers;
  }

  /** The longest that any node at either end of an outstanding message has been suspected. */
  long suspectedMillis(long now) {
    NodeHealth health = office.health();
    long longest = -1;
    for (Ledger.Debt debt : ledger.debts()) {
      longest = Math.max(longest, health.suspectedMillis(debt.sender(), now));
      longest = Math.max(longest, health.suspectedMillis(debt.message().node(), now));
    }
    return longest;
  }

  boolean hasOutstanding(int sender, int receiver) {
    return ledger.debts().stream()
        .anyMatch(debt -> debt.sender() == sender && debt.message().node() == receiver);
  }

  long stalledMillis(long now) {
    return now - movedAt;
  }

  /**
   * Finds out why nothing moves, if nothing does. A fault can only hide at one end of an
   * outstanding message, or between them. Nothing is probed while a query makes progress, so a
   * healthy mesh carries no heartbeats.
   */
  void checkIfStalled() {
    if (office.nowMillis() < checkAt) {
      return;
    }
    stallMillis = Math.min(2 * stallMillis, MAX_STALL_MILLIS);
    checkAt = office.nowMillis() + stallMillis;
    IntSet suspects = new IntLinkedOpenHashSet();
    for (Ledger.Debt debt : ledger.debts()) {
      int node = debt.message().node();
      suspects.add(debt.sender());
      // The other copy is probed as well, so that the next attempt need not stall to find that it
      // too is gone.
      if (suspects.add(node)
          && office.directory().peer(debt.message().peer()) instanceof Peer peer
          && peer.partnerOf(node) != office.node()) {
        office.probe(peer.partnerOf(node));
      }
    }
    suspects.remove(office.node());
    suspects.forEach(
        node -> {
          send(node, new Message.Check(query, number));
          office.probe(node);
        });
  }

  void finish() {
    var finish = new Message.Finish(query, number);
    boolean canWait = ledger.isSettled() && nodes.size() > FEW_NODES;
    for (int node : nodes) {
      if (node == office.node() || !office.health().isLost(node)) {
        tally.addFrame(canWait ? office.sendLater(node, finish) : office.send(node, finish));
      }
    }
  }

  private void send(int node, Message message) {
    tally.addFrame(office.send(node, message));
  }
}
