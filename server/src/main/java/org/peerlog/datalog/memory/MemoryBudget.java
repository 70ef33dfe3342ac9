package org.peerlog.datalog.memory;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.fairness.Shares;

/**
 * All the memory that requests may hold on one node. Each {@link MemoryAccount} belongs to an
 * {@link Asker}. Safe for many threads.
 *
 * <p>Invariant: the accounts together never hold more than the capacity, and when memory runs out
 * it is taken from whoever holds the most. That is the largest account of the largest token of the
 * largest member. So one request may use an idle node.
 *
 * <p>Accounts are revoked as soon as three quarters of the capacity are held. The last quarter is
 * headroom: it serves everyone else in the moment that the revoked work needs to end.
 */
public final class MemoryBudget {
  /** The accounts that make a query too big are among so many of its token's largest. */
  private static final int MOST_PARTS = 8;

  /** An account is large if no more than so many of its size would fit. */
  private static final int MOST_LARGE_ACCOUNTS = 128;

  private static final long SMALLEST_STEP_BYTES = 16 << 10;
  private static final long LARGEST_STEP_BYTES = 1 << 20;

  /** Ties go to the earliest, so that a simulation can be replayed. */
  private static final Comparator<MemoryAccount> LARGEST_FIRST =
      Comparator.<MemoryAccount>comparingLong(each -> -each.taken)
          .thenComparingLong(each -> each.serial);

  final SpillSpace spillSpace;

  /** The open accounts that hold any {@link SharedMemory}. */
  final Set<MemoryAccount> sharers = ConcurrentHashMap.newKeySet();

  /** Those that are being charged. The first of each set pays for the part. Guarded by this. */
  final IdentityHashMap<Object, SequencedSet<SharedMemory>> chargedByCommonPart =
      new IdentityHashMap<>();

  private final long capacityBytes;
  private final long limitBytes;
  private final long smallestStepBytes;

  /**
   * Open accounts that hold something, and are not yet in the five collections below. Those matter
   * only on a node that is over half full, so most accounts close without ever entering them. Call
   * {@link #rankAll} before reading any of them.
   */
  private final List<MemoryAccount> unranked = new ArrayList<>();

  /** The bytes of the accounts that are not revoked. */
  private final Shares shares = new Shares();

  /** The bytes of all accounts, revoked or not. */
  private final Shares held = new Shares();

  /** Those that hold anything and are not revoked. A member may open very many. */
  private final Map<Asker, TreeSet<MemoryAccount>> accounts = new HashMap<>();

  /** The same bytes as {@link #shares}, by the other nodes that caused them. */
  private final Map<Integer, Long> bySender = new HashMap<>();

  private final Map<Integer, Long> byOriginNode = new HashMap<>();

  private long serials;
  private volatile long heldBytes;
  private volatile long revocations;

  /** The part of {@link #heldBytes} that revoked accounts will soon free. */
  private long revokedBytes;

  public MemoryBudget(long capacityBytes) {
    this(capacityBytes, SpillSpace.NONE);
  }

  public MemoryBudget(long capacityBytes, SpillSpace spillSpace) {
    this.spillSpace = spillSpace;
    this.capacityBytes = capacityBytes;
    this.limitBytes = capacityBytes / 4 * 3;
    this.smallestStepBytes = Math.min(SMALLEST_STEP_BYTES, capacityBytes >> 14);
  }

  /** Never fails, and leaves no trace until something is reserved. */
  public MemoryAccount open(Asker asker) {
    return new MemoryAccount(this, asker);
  }

  /** The most that one account can hold. */
  public long limitBytes() {
    return limitBytes;
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** How many accounts have been revoked so far. */
  public long revocations() {
    return revocations;
  }

  /**
   * Whether others than the largest member hold so much that new queries should wait. What one
   * other node has caused counts as one member's, in whatever names it has asked.
   */
  public synchronized boolean isCrowded() {
    long excess = heldBytes - revokedBytes - limitBytes / 3 * 2;
    if (excess <= 0) {
      return false;
    }
    rankAll();
    long largest =
        shares.largest(_ -> true) instanceof Asker asker ? shares.ofMember(asker.member()) : 0;
    return largest < excess
        && bySender.values().stream().allMatch(bytes -> bytes < excess)
        && byOriginNode.values().stream().allMatch(bytes -> bytes < excess);
  }

  public boolean isHalfFull() {
    return heldBytes > limitBytes / 2;
  }

  /** See {@link MemoryAccount#shouldHoldBack}. */
  boolean shouldHoldBack(MemoryAccount account) {
    if (!isHalfFull()) {
      return false;
    }
    synchronized (this) {
      rankAll();
      long bytes = shares.of(account.asker);
      if (bytes <= limitBytes / 4) {
        return false;
      }
      long largest = 0;
      for (MemoryAccount each : requireNonNull(accounts.get(account.asker))) {
        if (each.taken < limitBytes / MOST_LARGE_ACCOUNTS) {
          largest = Math.max(largest, each.taken);
          break;
        } else if (each.mayKeepOut(account)) {
          largest = Math.max(largest, each.taken);
        } else {
          bytes -= each.taken;
        }
      }
      return bytes - largest > limitBytes / 4;
    }
  }

  /** How far ahead of need an account takes bytes. */
  long stepBytes(MemoryAccount account) {
    return Math.clamp(account.taken / 16, smallestStepBytes, LARGEST_STEP_BYTES);
  }

  /** Gives an account what it has reserved beyond what it had taken, and a step more. */
  synchronized void coverDeficit(MemoryAccount account) {
    if (account.state != MemoryAccount.State.OPEN) {
      throw account.loss();
    }
    long deficit = -account.spare.get();
    if (deficit <= 0) {
      return; // Another thread has covered it.
    }
    if (deficit > limitBytes - account.taken) {
      account.isTooLarge = true;
      throw account.loss();
    }
    long bytes = deficit + Math.clamp(limitBytes - heldBytes - deficit, 0, stepBytes(account));
    add(account, bytes);
    if (heldBytes > limitBytes && !makeRoomFor(account)) {
      if (account.state == MemoryAccount.State.OPEN) { // Else its close will free the bytes.
        judgeSize(account);
        add(account, -bytes);
      }
      throw account.loss();
    }
    account.spare.addAndGet(bytes);
  }

  synchronized void takeBackSpare(MemoryAccount account) {
    long spare = account.spare.get();
    long surplus = Math.min(spare - stepBytes(account), account.taken);
    if (account.state == MemoryAccount.State.OPEN
        && surplus > 0
        && account.spare.compareAndSet(spare, spare - surplus)) {
      add(account, -surplus);
    }
  }

  synchronized void close(MemoryAccount account) {
    if (account.state == MemoryAccount.State.REVOKED) {
      revokedBytes -= account.taken;
      heldBytes -= account.taken;
      if (account.taken > 0) {
        held.add(account.asker, -account.taken);
      }
      account.taken = 0;
    } else if (account.taken > 0) {
      add(account, -account.taken);
    }
    account.state = MemoryAccount.State.CLOSED;
  }

  /** Revokes larger accounts as needed. Returns whether this one may keep what it was given. */
  private synchronized boolean makeRoomFor(MemoryAccount account) {
    rankAll();
    long ceiling = ceilingFor(account);
    while (heldBytes - revokedBytes > limitBytes) {
      MemoryAccount largest = largestOf(requireNonNull(shares.largest(_ -> true)));
      if (largest.equals(account)) {
        return false;
      }
      judgeSize(largest);
      revoke(largest);
      if (account.state != MemoryAccount.State.OPEN) {
        return false; // It held the shared memory that was revoked.
      }
    }
    return heldBytes <= ceiling;
  }

  /** Does nothing unless the account is open. */
  synchronized void revoke(MemoryAccount account) {
    if (account.state != MemoryAccount.State.OPEN) {
      return;
    }
    if (account.taken > 0) {
      rankAll();
      unlist(account);
    }
    revokedBytes += account.taken;
    revocations++;
    account.revoke();
  }

  /**
   * A query that loses its memory is too big in itself if it has seven eighths of all that it could
   * have on an idle node. The last eighth allows for the small requests that a node always has.
   */
  private void judgeSize(MemoryAccount loser) {
    List<MemoryAccount> parts =
        requireNonNull(accounts.get(loser.asker)).stream()
            .limit(MOST_PARTS)
            .filter(each -> each.equals(loser) || (each.query != 0 && each.query == loser.query))
            .toList();
    if (parts.stream().mapToLong(each -> each.taken).sum() > limitBytes / 8 * 7) {
      parts.forEach(each -> each.isTooLarge = true);
    }
  }

  /** Those who have filled the node get less of the headroom, so some is always left for others. */
  private long ceilingFor(MemoryAccount account) {
    long headroom = capacityBytes - limitBytes;
    if (held.ofMember(account.asker.member()) <= headroom / 2) {
      return capacityBytes;
    }
    return limitBytes + (held.of(account.asker) <= headroom ? headroom / 16 * 9 : headroom / 16);
  }

  private MemoryAccount largestOf(Asker asker) {
    return requireNonNull(accounts.get(asker)).first();
  }

  private synchronized void add(MemoryAccount account, long bytes) {
    heldBytes += bytes;
    if (account.taken == 0) {
      account.serial = serials++;
      account.unrankedAt = unranked.size();
      unranked.add(account);
    }
    if (account.unrankedAt < 0) {
      unlist(account);
      account.taken += bytes;
      list(account, bytes);
      return;
    }
    account.taken += bytes;
    if (account.taken == 0) {
      MemoryAccount last = unranked.getLast();
      last.unrankedAt = account.unrankedAt;
      unranked.set(last.unrankedAt, last);
      unranked.removeLast();
      account.unrankedAt = -1;
    }
  }

  private void rankAll() {
    for (MemoryAccount account : unranked) {
      account.unrankedAt = -1;
      list(account, account.taken);
    }
    unranked.clear();
  }

  /**
   * @param newBytes those that {@link #held} does not count yet
   */
  private void list(MemoryAccount account, long newBytes) {
    held.add(account.asker, newBytes);
    if (account.taken > 0) {
      addToShares(account, account.taken);
      accounts.computeIfAbsent(account.asker, _ -> new TreeSet<>(LARGEST_FIRST)).add(account);
    }
  }

  private void addToShares(MemoryAccount account, long bytes) {
    shares.add(account.asker, bytes);
    if (account.sender >= 0) {
      bySender.merge(account.sender, bytes, Long::sum);
      byOriginNode.merge(account.originNode, bytes, Long::sum);
    }
  }

  private void unlist(MemoryAccount account) {
    addToShares(account, -account.taken);
    Set<MemoryAccount> listed = requireNonNull(accounts.get(account.asker));
    if (listed.remove(account) && listed.isEmpty()) {
      accounts.remove(account.asker);
    }
  }
}
