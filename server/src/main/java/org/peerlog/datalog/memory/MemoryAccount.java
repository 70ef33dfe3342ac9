package org.peerlog.datalog.memory;

import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.fairness.Asker;

/**
 * The memory that one piece of work holds on one node: a query's tables, say, or a request's body.
 * Reserve the bytes before allocating them, and close the account when the work ends. Safe for many
 * threads.
 *
 * <pre>{@code
 * memory.reserve(8L * newLength); // May throw MemoryLimitException.
 * long[] larger = Arrays.copyOf(entries, newLength);
 * memory.release(8L * entries.length);
 * }</pre>
 *
 * <p>An account takes bytes from the {@link MemoryBudget} a little ahead of need, so most calls are
 * one atomic addition.
 *
 * <p>When the node is full, the budget <em>revokes</em> an account of whoever holds the most. Every
 * later reservation on it fails. Work that may hold memory without reserving more must also watch
 * {@link #isRevoked}, or use {@link #onRevoked}, and then end promptly.
 */
public final class MemoryAccount implements AutoCloseable {
  private static final int SPILL_DIVISOR = 8;

  /** Only a query that is known to be large is given so long. */
  private static final long LONG_QUERY_MILLIS = 60_000;

  final Asker asker;

  /** Bytes that have been taken from the budget and are not reserved. */
  final AtomicLong spare = new AtomicLong();

  /** Bytes that have been taken from the budget, which alone changes this. */
  volatile long taken;

  volatile State state = State.OPEN;

  /** Tells apart accounts of one size. The budget sets it when bytes are first taken. */
  long serial;

  /** Its place among the budget's unranked accounts, or -1. Guarded by the budget's lock. */
  int unrankedAt = -1;

  /** The id of the query that it is part of, or 0. */
  volatile long query;

  /** Set once its query has been found too big in itself. */
  volatile boolean isTooLarge;

  /** See {@link #causedBy}. Negative for this node's own work. */
  int sender = -1;

  int originNode = -1;

  private volatile boolean isOfLongQuery;

  final MemoryBudget budget;

  /** Null unless paging is allowed. */
  @Nullable Pager pager;

  private volatile @Nullable Runnable whenRevoked;

  private SpillSpace.@Nullable Area spilled;
  private @Nullable Set<SharedMemory> held;

  enum State {
    OPEN,
    REVOKED,
    CLOSED
  }

  MemoryAccount(MemoryBudget budget, Asker asker) {
    this.budget = budget;
    this.asker = asker;
  }

  /** Another account of the same asker, for a part of the work that ends sooner. */
  public MemoryAccount openAnother() {
    return budget.open(asker);
  }

  /** The share of the node's memory for requests that it holds. */
  double share() {
    return (double) taken / budget.limitBytes();
  }

  /** One query may have several accounts on a node, and its size is that of them all. */
  public void partOf(long queryId) {
    query = queryId;
  }

  /** Its query may take so long in all. */
  public void allowedFor(long millis) {
    isOfLongQuery = millis >= LONG_QUERY_MILLIS;
  }

  /**
   * Long queries must not keep out their token's short ones. And two nodes' queries must not each
   * wait for the memory that the other's hold until they can go on.
   */
  boolean mayKeepOut(MemoryAccount other) {
    return (!isOfLongQuery || other.isOfLongQuery) && originNode == other.originNode;
  }

  /**
   * Names the node that sent the work, and the one on whose behalf. Call it before reserving. A
   * node can name many members, so {@link MemoryBudget#isCrowded} needs to know.
   *
   * @param senderNode negative if the work is this node's own
   */
  public void causedBy(int senderNode, int origin) {
    sender = senderNode;
    originNode = origin;
  }

  /**
   * @throws MemoryLimitException if the bytes can't be had, or the account is revoked or closed.
   *     Nothing has been reserved then.
   */
  public void reserve(long bytes) {
    if (spare.addAndGet(-bytes) < 0 || state != State.OPEN) {
      try {
        budget.coverDeficit(this);
      } catch (MemoryLimitException e) {
        spare.addAndGet(bytes);
        throw e;
      }
    }
  }

  /** Gives back bytes that were reserved. It does no harm after {@link #close}. */
  public void release(long bytes) {
    if (spare.addAndGet(bytes) > 2 * budget.stepBytes(this)) {
      budget.takeBackSpare(this);
    }
  }

  /** Reserves or releases the difference, for something whose size has changed. */
  public void resize(long fromBytes, long toBytes) {
    if (toBytes > fromBytes) {
      reserve(toBytes - fromBytes);
    } else if (toBytes < fromBytes) {
      release(fromBytes - toBytes);
    }
  }

  public long reservedBytes() {
    return state == State.CLOSED ? 0 : taken - spare.get();
  }

  /**
   * Whether memory is running short and this asker holds much of it, so that it should start
   * nothing new. Its largest account is not counted: one huge query must not keep out the small
   * ones. Nor are the large ones that {@linkplain #mayKeepOut may not keep this out}.
   */
  public boolean shouldHoldBack() {
    return budget.shouldHoldBack(this);
  }

  /** Whether the node is over half full, so that work which can do with less memory should. */
  public boolean isMemoryShort() {
    return budget.heldBytes() > budget.limitBytes() / 2;
  }

  /**
   * Lets its {@link Pages} wait on disk once it holds much. From now on, only one thread at a time
   * may use any of them, since the use of one may evict another. No event loop may.
   */
  public void allowPaging() {
    if (pager == null) {
      pager = new Pager(this);
    }
  }

  /** Whether an array of that size should be one piece of the heap, and not {@link Pages}. */
  public boolean allowsWhole(long bytes) {
    return pager == null || pager.allowsWhole(bytes);
  }

  /** As {@link #allowsWhole}, for one of which an account may have any number. */
  public boolean allowsWholeTable(long bytes) {
    return pager == null || pager.allowsWholeTable(bytes);
  }

  /** Whether it holds so much that what can spill to disk should begin to. */
  public boolean shouldSpill() {
    return taken > budget.limitBytes() / SPILL_DIVISOR / (isMemoryShort() ? SPILL_DIVISOR : 1);
  }

  /**
   * Copies bytes to the disk, where they last until the account is closed, and are not counted in
   * it. Null if the node has no room for them.
   */
  public @Nullable SpilledBytes spill(byte[] bytes, int length) {
    // With no lock, since the disk may hang, and an event loop must still be able to close this.
    return spillArea() instanceof SpillSpace.Area area
        ? SpilledBytes.store(area, bytes, length)
        : null;
  }

  private synchronized SpillSpace.@Nullable Area spillArea() {
    if (state != State.OPEN) {
      return null;
    }
    if (spilled == null) {
      spilled = budget.spillSpace.open();
    }
    return spilled;
  }

  public boolean isRevoked() {
    return state == State.REVOKED;
  }

  /** Why the account was revoked or refused: for its own size, or for others' sake. */
  public MemoryLimitException loss() {
    return isTooLarge ? MemoryLimitException.tooLarge() : MemoryLimitException.nodeIsFull();
  }

  /**
   * Replaces what is done when the account is revoked. The action runs under the budget's lock, on
   * the thread that needed the memory, so it should only hand a task to another thread.
   */
  public void onRevoked(Runnable action) {
    whenRevoked = action;
  }

  /** Frees all that is reserved. It may be called more than once. */
  @Override
  public void close() {
    budget.close(this);
    Set<SharedMemory> released;
    synchronized (this) {
      released = held;
      held = null;
      if (spilled != null) {
        spilled.close();
        spilled = null;
      }
    }
    if (released != null) {
      budget.sharers.remove(this);
      released.forEach(shared -> shared.release(this));
    }
  }

  /** False if it is closed already. */
  synchronized boolean releaseAtClose(SharedMemory shared) {
    if (state == State.CLOSED) {
      return false;
    }
    if (held == null) {
      held = new ReferenceLinkedOpenHashSet<>(4);
      budget.sharers.add(this);
    }
    held.add(shared);
    return true;
  }

  synchronized boolean holds(SharedMemory shared) {
    return held != null && held.contains(shared);
  }

  void revoke() {
    state = State.REVOKED;
    if (whenRevoked instanceof Runnable action) {
      action.run();
    }
  }
}
