package org.peerlog.supply.sweep;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.BindingMeter;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.supply.rules.TraceRules;

/**
 * Stops a <i>sweep</i>: a member that tries part numbers or lots in bulk, to find the bills behind
 * them.
 *
 * <p>Invariant: a number that came from a bill is neither counted nor refused. It is one that an
 * audit's walk has reached, that another member's rule has asked about in this query, or that is
 * among the origin's {@link BilledParts}. So is a lot that is among the origin's inputs.
 */
public final class SweepGuard implements BindingMeter {
  private static final int BILLED_BYTES = 32;

  private final Peer origin;
  private final Guesses guesses;
  private final MemoryAccount memory;
  private final BilledParts billedParts;

  /** The wrong numbers that others have asked about: the maker's id, and the number's hash. */
  private final LongSet billed = new LongOpenHashSet(0);

  private SweepGuard(Peer origin, Guesses guesses, MemoryAccount memory) {
    this.origin = origin;
    this.guesses = guesses;
    this.memory = memory;
    this.billedParts = new BilledParts(memory);
  }

  public static Factory within(Guesses budgets) {
    return (origin, memory) -> new SweepGuard(origin, budgets, memory);
  }

  @Override
  public boolean charges(Snapshot callee, Goal goal) {
    return PartNumbers.guards(callee, goal);
  }

  /** A part's number, and its lot if the goal names one. */
  @Override
  public Row keyOf(Goal goal, Row binding) {
    Adornment given = goal.adornment();
    int lot = TraceRules.lotColumn(goal.relation());
    if (lot < 0 || lot >= given.arity() || !given.isGiven(lot)) {
      return binding.columns(0, 1);
    }
    int place = (int) IntStream.range(0, lot).filter(given::isGiven).count();
    return binding.columns(0, 1).concat(binding.columns(place, 1));
  }

  @Override
  public @Nullable String charge(Peer caller, Peer maker, Snapshot facts, Row number) {
    long key = (long) maker.id() << Integer.SIZE | Integer.toUnsignedLong(number.hashCode());
    if (billed.contains(key)) {
      return null;
    }
    boolean isOrigins = caller.id() == origin.id();
    if (isOrigins && guesses.isSweeping(origin, maker)) {
      return origin.name()
          + " has asked it for too many part numbers that it does not have. For a day, it"
          + " answers only for the parts that an audit reaches through bills";
    }
    if (PartNumbers.has(facts, number.values())) {
      return null;
    }
    if (isOrigins) {
      guesses.countMiss(origin, maker, number.hashCode());
    } else {
      memory.reserve(BILLED_BYTES);
      billed.add(key);
      guesses.forgive(origin, maker, number.hashCode());
    }
    return null;
  }

  @Override
  public boolean mayCharge(Goal goal) {
    return PartNumbers.isAskedByNumber(goal);
  }

  @Override
  public void noteCall(Goal goal, long inbox) {
    billedParts.noteCall(goal, inbox);
  }

  @Override
  public void noteAnswer(long inbox, Row answer) {
    billedParts.noteAnswer(inbox, answer);
  }

  @Override
  public boolean vouchesFor(Snapshot own, Peer maker, Goal goal, Row binding) {
    if (!PartNumbers.isAskedByNumber(goal)) {
      return false;
    }
    if (TraceRules.lotColumn(goal.relation()) >= 0
        && keyOf(goal, binding).values() instanceof Value[] key
        && PartNumbers.namesALot(key)) {
      return PartNumbers.hasUsed(own, key[0], maker.name(), key[1]);
    }
    return billedParts.includes(own, binding.columns(0, 1), maker);
  }
}
