package org.peerlog.datalog.memory;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.fairness.Asker;

/**
 * Something that its owner keeps in memory and that requests use for free, such as a peer's rules.
 * Once the owner has let go of it, only those requests keep it alive. Safe for many threads.
 *
 * <p>Invariant: from then until the last holder's account is closed, it is charged once, to the
 * member that owned it. If that charge is refused or revoked, every holder is revoked, since
 * nothing less would free the memory. What several of these have in common is charged with one of
 * them at a time.
 */
public final class SharedMemory {
  /** No token has such a name. */
  private static final String PAYER = "(replaced)";

  private final long ownBytes;
  private final Object common;
  private final LongSupplier commonBytes;

  /** Empty until it is abandoned, so that most requests need write nothing here. */
  private final Set<MemoryAccount> holders = ConcurrentHashMap.newKeySet();

  private volatile @Nullable MemoryBudget budget;
  private volatile int owner;
  private volatile boolean isAbandoned;

  /** Guarded by the budget's lock. */
  private @Nullable MemoryAccount charge;

  /**
   * @param common a part that others may have too, which is known by its identity
   * @param commonBytes that part's size now. A holder pays for what it adds until it lets go.
   */
  public SharedMemory(long ownBytes, Object common, LongSupplier commonBytes) {
    this.ownBytes = ownBytes;
    this.common = common;
    this.commonBytes = commonBytes;
  }

  /**
   * The holder uses it until its account is closed. All holders must be of one budget.
   *
   * @param member whose it is, as in {@link Asker#member}
   */
  public void hold(MemoryAccount holder, int member) {
    if (budget == null) {
      owner = member;
      budget = holder.budget;
    }
    if (holder.releaseAtClose(this) && isAbandoned) {
      addHolder(holder);
      settle();
    }
  }

  /** The owner no longer keeps it. */
  public void abandon() {
    if (isAbandoned) {
      return;
    }
    isAbandoned = true;
    // A holder notes its hold and then reads the flag, so one that is missed here adds itself.
    if (budget instanceof MemoryBudget node) {
      node.sharers.stream().filter(account -> account.holds(this)).forEach(this::addHolder);
      settle();
    }
  }

  void release(MemoryAccount holder) {
    if (isAbandoned) {
      holders.remove(holder);
      settle();
    }
  }

  private void addHolder(MemoryAccount holder) {
    if (holders.add(holder) && !holder.holds(this)) {
      holders.remove(holder); // It has closed meanwhile.
    }
  }

  private void settle() {
    if (!isAbandoned || !(budget instanceof MemoryBudget node)) {
      return;
    }
    synchronized (node) {
      if (holders.isEmpty()) {
        if (charge != null) {
          node.close(charge);
          charge = null;
          passCommonChargeOn(node);
        }
        return;
      }
      if (charge == null) {
        charge = node.open(new Asker(owner, PAYER));
        charge.onRevoked(() -> holders.forEach(node::revoke));
        node.chargedByCommonPart.computeIfAbsent(common, _ -> new LinkedHashSet<>()).add(this);
      }
      if (charge.isRevoked()) {
        holders.forEach(node::revoke);
        return;
      }
      try {
        boolean paysCommon =
            requireNonNull(node.chargedByCommonPart.get(common)).getFirst().equals(this);
        charge.resize(
            charge.reservedBytes(), ownBytes + (paysCommon ? commonBytes.getAsLong() : 0));
      } catch (MemoryLimitException _) {
        node.revoke(charge);
      }
    }
  }

  private void passCommonChargeOn(MemoryBudget node) {
    SequencedSet<SharedMemory> charged = requireNonNull(node.chargedByCommonPart.get(common));
    charged.remove(this);
    if (charged.isEmpty()) {
      node.chargedByCommonPart.remove(common);
    } else if (!charged.getFirst().holders.isEmpty()) { // Or else it is about to pass that on too.
      charged.getFirst().settle();
    }
  }
}
