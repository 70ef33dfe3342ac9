package org.peerlog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.LevelCounts;
import org.peerlog.engine.wire.Message;

/**
 * Termination detection for one attempt: which messages are known to be produced, and not yet known
 * to be consumed.
 *
 * <p>Invariant: the reports applied so far are a consistent cut. Each site's are applied in its own
 * order, and none before the messages that it consumed are known. So an empty ledger means that
 * nothing is in flight, whatever was delayed, reordered or duplicated.
 */
final class Ledger {
  private final Long2ObjectMap<Debt> outstanding = new Long2ObjectLinkedOpenHashMap<>();
  private final LevelCounts outstandingByLevel = new LevelCounts();
  private final Int2ObjectMap<Account> accounts = new Int2ObjectLinkedOpenHashMap<>();

  /** By the id of the unknown message that each one's next report consumed. */
  private final Long2ObjectMap<Account> blocked = new Long2ObjectOpenHashMap<>();

  private final ArrayDeque<Account> ready = new ArrayDeque<>();

  /** For each level, the nodes with waits there, and the report that last said so. */
  private final TreeMap<Integer, Int2IntLinkedOpenHashMap> waiting = new TreeMap<>();

  private int deepestFailure = -1;
  private long heldBytes;

  record Debt(int sender, Message.Produced message) {}

  record Applied(int node, Message.Report report) {}

  record Release(int node, int level, int throughReport) {}

  private static final class Account {
    final int node;
    final long site;
    final Int2ObjectMap<Message.Report> held = new Int2ObjectOpenHashMap<>(2);
    int next;
    int[] waitingLevels = {};

    Account(int node, long site) {
      this.node = node;
      this.site = site;
    }
  }

  void produce(int sender, Message.Produced message) {
    if (outstanding.put(message.id(), new Debt(sender, message)) instanceof Debt repeated) {
      outstandingByLevel.add(repeated.message.level(), -1);
    }
    outstandingByLevel.add(message.level(), 1);
    if (!blocked.isEmpty() && blocked.remove(message.id()) instanceof Account account) {
      ready.add(account);
    }
  }

  /**
   * Holds a report that is no duplicate for {@link #applyNext}. Returns false if it shows that the
   * node has lost its tables.
   */
  boolean receive(int node, Message.Report report) {
    Account account = accounts.get(node);
    if (account == null) {
      account = new Account(node, report.site());
      accounts.put(node, account);
    }
    if (account.site != report.site()) {
      return false;
    }
    account.held.put(report.sequence(), report);
    heldBytes += report.memoryBytes();
    if (report.sequence() == account.next) {
      ready.add(account);
    }
    return true;
  }

  boolean hasHeardFrom(int node) {
    return accounts.containsKey(node);
  }

  boolean isDuplicate(int node, Message.Report report) {
    return accounts.get(node) instanceof Account account
        && account.site == report.site()
        && (report.sequence() < account.next || account.held.containsKey(report.sequence()));
  }

  /** Applies one report whose turn has come, if there is one. */
  @Nullable Applied applyNext() {
    while (ready.poll() instanceof Account account) {
      Message.Report report = account.held.get(account.next);
      if (report != null && causesAreKnown(account, report)) {
        account.held.remove(account.next++);
        heldBytes -= report.memoryBytes();
        if (!account.held.isEmpty()) {
          ready.add(account);
        }
        apply(account, report);
        return new Applied(account.node, report);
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
    return outstanding.isEmpty();
  }

  long memoryBytes() {
    return heldBytes + (long) Message.ENTRY_BYTES * outstanding.size();
  }

  Collection<Debt> debts() {
    return outstanding.values();
  }

  private boolean causesAreKnown(Account account, Message.Report report) {
    for (long id : report.consumed()) {
      if (!outstanding.containsKey(id)) {
        blocked.put(id, account);
        return false;
      }
    }
    return true;
  }

  private void apply(Account account, Message.Report report) {
    for (long id : report.consumed()) {
      if (outstanding.remove(id) instanceof Debt debt) {
        outstandingByLevel.add(debt.message.level(), -1);
      }
    }
    for (Message.Produced message : report.produced()) {
      produce(account.node, message);
    }
    for (Message.Failure failure : report.failures()) {
      deepestFailure = Math.max(deepestFailure, failure.level());
    }
    for (int level : account.waitingLevels) {
      waiting.computeIfPresent(
          level,
          (_, nodes) -> {
            nodes.remove(account.node);
            return nodes.isEmpty() ? null : nodes;
          });
    }
    account.waitingLevels = report.waiting();
    for (int level : report.waiting()) {
      waiting
          .computeIfAbsent(level, _ -> new Int2IntLinkedOpenHashMap())
          .put(account.node, report.sequence());
    }
  }
}
