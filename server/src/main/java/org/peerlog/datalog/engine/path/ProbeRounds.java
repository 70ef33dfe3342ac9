package org.peerlog.datalog.engine.path;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.Value;

/**
 * Says which of one peer's own keys are due for a probe.
 *
 * <p>A key that a small write touches is due at once. After a load or new rules, eight
 * <i>rounds</i> each take an eighth of the keys. Every member of a loop can find it, so the first
 * rounds find nearly all. The pauses double, so that some rounds are still to come when a slower
 * member finishes its own load. After those there is one round a day, for whatever was lost.
 */
final class ProbeRounds {
  static final int ROUNDS = 8;

  /** A node that has just started has more urgent work. */
  private static final long AFTER_START_MILLIS = 10_000;

  /** A load in several requests is taken to be over after this long. */
  private static final long AFTER_LOAD_MILLIS = 3000;

  private static final long FIRST_PAUSE_MILLIS = 15_000;
  private static final long LAST_PAUSE_MILLIS = Duration.ofDays(1).toMillis();

  /** Every round takes so many keys whatever their eighth, so a small table is probed whole. */
  private static final int ALWAYS_TAKEN = 64;

  private static final int MOST_WRITTEN = 4096;
  private static final long NO_VERSION = -1;

  private final SequencedSet<Value> written = new LinkedHashSet<>();
  private final int peer;
  private final Hints hints;
  private long generation;
  private long seenVersion = NO_VERSION;

  /** The rounds after a load pass over the keys that are known to be as at this version. */
  private long probedVersion = NO_VERSION;

  private long roundAt;
  private int roundsSinceLoad;
  private int eighth;
  private @Nullable Round round;

  /** One pass over the table, as it was when the round began. */
  private final class Round {
    private final Snapshot snapshot;
    private final Index table;
    private final long since = roundsSinceLoad < ROUNDS ? probedVersion : NO_VERSION;
    private @Nullable Supplier<Page> rest;
    private Iterator<Value> keys = Collections.emptyIterator();
    private int taken;

    Round(Snapshot snapshot, Index table) {
      this.snapshot = snapshot;
      this.table = table;
      rest = () -> snapshot.scanLeads(table);
    }

    /** Returns false once it is over. */
    boolean advance(Consumer<Value> probe) {
      if (keys.hasNext()) {
        Value key = keys.next();
        if ((since == NO_VERSION
                || !snapshot.isUnchanged(Snapshot.keyHash(table, new Value[] {key}), since))
            && (taken++ < ALWAYS_TAKEN || eighthOf(key) == eighth)) {
          probe.accept(key);
        }
      } else if (rest != null) {
        Page page = rest.get();
        keys = List.of(page.cells()).iterator();
        rest = page.rest();
      }
      return keys.hasNext() || rest != null;
    }
  }

  ProbeRounds(int peer, Hints hints, long now) {
    this.peer = peer;
    this.hints = hints;
    roundAt = now + AFTER_START_MILLIS;
  }

  /** Takes note of what has been written since the last look, and begins a round if one is due. */
  void look(Snapshot latest, Index table, @Nullable Index roots, long now) {
    long seenBefore = seenVersion;
    seenVersion = latest.version();
    if (seenBefore == NO_VERSION) {
      resume(now);
    } else if (latest.generation() != generation
        || (roots != null && !noteWritten(latest, roots, seenBefore))) {
      probedVersion = NO_VERSION;
      written.clear();
      beginRounds(now);
    } else if (!noteWritten(latest, table, seenBefore)) {
      probedVersion = roundsSinceLoad < ROUNDS ? probedVersion : seenBefore;
      beginRounds(now);
    }
    generation = latest.generation();
    if (round == null && roundAt <= now) {
      round = new Round(latest, table);
    }
  }

  int roundsSinceLoad() {
    return roundsSinceLoad;
  }

  boolean hasWork() {
    return !written.isEmpty() || round != null;
  }

  @Nullable Value pollWritten() {
    return written.isEmpty() ? null : written.removeFirst();
  }

  /** Passes one key of the round, if one is under way. */
  void advance(long now, Consumer<Value> probe) {
    try {
      if (round != null && !round.advance(probe)) {
        round = null;
        eighth = (eighth + 1) % ROUNDS;
        roundsSinceLoad = Math.min(roundsSinceLoad + 1, ROUNDS);
        roundAt =
            now
                + (roundsSinceLoad < ROUNDS
                    ? FIRST_PAUSE_MILLIS << (roundsSinceLoad - 1)
                    : LAST_PAUSE_MILLIS);
        noteProgress(now);
      }
    } catch (UnreadableException _) {
      round = null; // Its version is gone, or the copy is. The same eighth comes again.
      roundAt = now + FIRST_PAUSE_MILLIS;
    }
  }

  /** Returns false if the keys that have been added to that table are too many, or not known. */
  private boolean noteWritten(Snapshot latest, Index table, long since) {
    if (latest.isUnchanged(KeyHashes.ofRelation(table.relation()), since)) {
      return true;
    }
    if (latest.leadsWrittenSince(table, since) instanceof List<Value> keys
        && written.size() + keys.size() <= MOST_WRITTEN) {
      written.addAll(keys);
      return true;
    }
    return false;
  }

  private void beginRounds(long now) {
    round = null;
    roundAt = now + AFTER_LOAD_MILLIS;
    if (roundsSinceLoad > 0) {
      roundsSinceLoad = 0;
      noteProgress(now);
    }
  }

  /** A peer that has gone back to a backup begins again. */
  private void resume(long now) {
    if (hints.progressOf(peer) instanceof ProbeProgress saved && saved.version() <= seenVersion) {
      roundsSinceLoad = saved.roundsSinceLoad();
      eighth = saved.eighth();
      long left = Math.min(saved.nextAt() - hints.wallMillis(), LAST_PAUSE_MILLIS);
      roundAt = Math.max(roundAt, now + left);
    }
  }

  private void noteProgress(long now) {
    long nextAt = hints.wallMillis() + roundAt - now;
    hints.keep(new ProbeProgress(peer, seenVersion, roundsSinceLoad, eighth, nextAt));
  }

  private int eighthOf(Value key) {
    return Math.floorMod(HashCommon.mix((long) KeyHashes.ofValue(key)) >> Integer.SIZE, ROUNDS);
  }
}
