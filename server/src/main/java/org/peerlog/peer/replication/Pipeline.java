package org.peerlog.peer.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.NoRoomException;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.StaleException;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;

/**
 * The primary's writes, from arrival to outcome. Those that queue up during one sync share the
 * next, and several groups may be on their way to the replica at once. A {@link LargeWrite} goes
 * alone.
 *
 * <p>Invariant: an outcome is told only when the version that it rests on is on both disks. That
 * goes for a refusal too: a client takes a conflict to mean that its earlier attempt was saved.
 */
final class Pipeline {
  private static final int LARGE_ENTRY_BYTES = 256 << 10;

  record Queued(Write write, Receipt receipt) {}

  record Decided(
      long version,
      int bytes,
      boolean isRules,
      Receipt receipt,
      @Nullable RuntimeException refusal) {
    void tell() {
      if (refusal == null) {
        receipt.acknowledged(version);
      } else {
        receipt.failed(refusal);
      }
    }
  }

  private final Store store;
  private final ReplicationLimits limits;
  private final Executor outbox;
  private final CodeWriter codes;
  private final Predicate<Write> isToBeTried;
  private final Queue<Queued> queued = new ArrayDeque<>();
  private final Queue<Decided> decided = new ArrayDeque<>();
  private long unconfirmedBytes;

  /** One that has been prepared, and whose entry has not been logged yet. */
  private @Nullable LargeWrite large;

  Pipeline(
      Store store,
      ReplicationLimits limits,
      Executor outbox,
      CodeWriter codes,
      Predicate<Write> isToBeTried) {
    this.isToBeTried = isToBeTried;
    this.codes = codes;
    this.store = store;
    this.limits = limits;
    this.outbox = outbox;
  }

  void add(Write write, Receipt receipt) {
    if (queued.size() < limits.queuedWrites()) {
      queued.add(new Queued(write, receipt));
    } else {
      fail(receipt, "too many writes are waiting; send fewer at a time");
    }
  }

  boolean isEmpty() {
    return queued.isEmpty() && decided.isEmpty();
  }

  /** New rules may ask for an index over every fact, which takes as long as it takes. */
  boolean awaitsRules() {
    return decided.stream().anyMatch(Decided::isRules);
  }

  boolean isAmidParts() {
    return large != null;
  }

  boolean canCommit(Predicate<LargeWrite> hasRoomOnLinks) {
    if (large != null) {
      boolean awaitsEarlierWrites = large.hasMoreParts() && decided.size() > 1;
      return !awaitsEarlierWrites && large.canGoOn() && hasRoomOnLinks.test(large);
    }
    return isNextReady() && unconfirmedBytes < limits.unconfirmedBytes();
  }

  /** The replica takes a part only once it has the whole log. Rules may turn out to need one. */
  private boolean isNextReady() {
    return queued.peek() instanceof Queued next
        && (decided.isEmpty() || !(hasParts(next.write) || next.write instanceof Write.Rules));
  }

  private static boolean hasParts(Write write) {
    return write instanceof Write.Difference difference && difference.parts().hasNext();
  }

  /** Logs one frame's worth of writes with one sync, or applies one part, and sends that on. */
  void commitNext(long epoch, Consumer<ReplicationMessage> replica) {
    List<Entry> group;
    if (large == null) {
      group = prepareGroup(epoch);
    } else if (large.hasMoreParts()) {
      Part part = large.nextPart();
      codes.appendPart(part);
      replica.accept(new ReplicationMessage.NextPart(part));
      return;
    } else {
      group = List.of(large.entry());
      large = null;
    }
    if (!group.isEmpty()) {
      replica.accept(new ReplicationMessage.Entries(codes.append(group)));
    }
  }

  /** By the replica that is furthest behind. */
  void partsUnconfirmed(int parts) {
    if (large != null) {
      large.setUnconfirmed(parts);
    }
  }

  private List<Entry> prepareGroup(long epoch) {
    var group = new ArrayList<Entry>();
    long version = store.lastVersion();
    long limit = unconfirmedBytes + limits.frameBytes();
    while (large == null && isNextReady() && unconfirmedBytes < limit) {
      Queued next = queued.element();
      if (!next.receipt.begin()) {
        fail(queued.remove().receipt, "the write was withdrawn");
        continue;
      }
      try {
        Entry entry = store.prepare(next.write, epoch);
        large = asLarge(next.write, entry);
        if (large == null) {
          group.add(entry);
        }
        version = entry.version();
        unconfirmedBytes += entry.payload().length;
        boolean isRules = next.write instanceof Write.Rules;
        decided.add(new Decided(version, entry.payload().length, isRules, next.receipt, null));
      } catch (InvalidException | ConflictException | StaleException | NoRoomException refusal) {
        decided.add(new Decided(version, 0, false, next.receipt, refusal));
      }
      if (queued.remove().write instanceof Write.Rules) {
        break; // The store can weigh facts only by rules that it has.
      }
    }
    return group;
  }

  private @Nullable LargeWrite asLarge(Write write, Entry entry) {
    if (write instanceof Write.Difference difference && hasParts(difference)) {
      return new LargeWrite(entry, difference.parts(), limits);
    }
    boolean isLong = entry.payload().length > LARGE_ENTRY_BYTES;
    List<byte[]> trial =
        (isLong || write instanceof Write.Rules) && isToBeTried.test(write)
            ? store.trialOf(entry)
            : List.of();
    return isLong || !trial.isEmpty() ? new LargeWrite(entry, trial.iterator(), limits) : null;
  }

  /** Everything up to this version is on both disks. */
  void settle(long version) {
    while (!decided.isEmpty() && decided.element().version <= version) {
      Decided write = decided.remove();
      unconfirmedBytes -= write.bytes;
      outbox.execute(write::tell);
    }
  }

  /** Hands its writes over, unless one is amid its parts, which the end of an epoch undoes. */
  void suspend(HeldWrites held) {
    if (large == null && decided.stream().allMatch(write -> write.version <= store.lastVersion())) {
      decided.forEach(write -> held.add(write, store));
      decided.clear();
      queued.removeIf(write -> held.add(write.write, write.receipt));
    }
  }

  /** What was logged stays in the log, and the next reconciliation may adopt it. */
  void abandon(String reason) {
    decided.forEach(write -> fail(write.receipt, reason));
    queued.forEach(write -> fail(write.receipt, reason));
    decided.clear();
    queued.clear();
    unconfirmedBytes = 0;
    large = null;
  }

  private void fail(Receipt receipt, String reason) {
    outbox.execute(() -> receipt.failed(new UnavailableException(reason)));
  }
}
