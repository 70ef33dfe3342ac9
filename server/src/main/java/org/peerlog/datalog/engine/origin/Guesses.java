package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.origin.KeptRecord.State;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Walks the kept records ahead of an attempt's walk, so that a whole walk can be confirmed in one
 * round. It holds each such record until the walk comes to need it.
 *
 * <p>Invariant: it changes nothing of the walk. So a wrong guess adds no part, version or debt.
 */
final class Guesses {
  /** So many take a worker about 30 ms to find. */
  private static final int MOST = 32_768;

  /** A walk with minutes left need not save rounds, and others would wait while it guessed. */
  private static final int MOST_WITH_MINUTES = 2048;

  private final KeptTable table;
  private final WalkSubgoals subgoals;
  private final int bindingWidth;
  private final Host host;
  private final Long2ObjectMap<KeptRecord> byKey = new Long2ObjectOpenHashMap<>(0);

  /** Some of those, by their subgoals' numbers. */
  private final Int2ObjectMap<KeptRecord> due = new Int2ObjectOpenHashMap<>(0);

  /** By node. Some may no longer be {@link State#GUESSED}. */
  private final Int2ObjectMap<Queue<KeptRecord>> unsent = new Int2ObjectOpenHashMap<>(0);

  private final ByteWriter entries = new ByteWriter(0);
  private long bytes;

  interface Host {
    /** The node to which guesses about that peer go. It is negative if none may. */
    int nodeForGuesses(int peer);

    boolean hasRoomForGuesses();

    /** That node has some to be sent, and had none. */
    void guessesDue(int node);
  }

  Guesses(KeptTable table, WalkSubgoals subgoals, int bindingWidth, Host host) {
    this.table = table;
    this.subgoals = subgoals;
    this.bindingWidth = bindingWidth;
    this.host = host;
  }

  long memoryBytes() {
    return bytes;
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  /** For that subgoal, which has that key. */
  @Nullable KeptRecord get(int number, long key) {
    return byKey.get(key) instanceof KeptRecord guess
            && guess.isOf(subgoals.peerOf(number), subgoals.binding(number))
        ? guess
        : null;
  }

  void remove(KeptRecord guess) {
    if (byKey.remove(guess.key, guess)) {
      bytes -= guess.memoryBytes();
    }
  }

  void removeConfirmed() {
    byKey.values().stream()
        .filter(guess -> guess.state == State.CONFIRMED)
        .toList()
        .forEach(this::remove);
  }

  /** Its subgoal is due, so it is to leave in place of that call. */
  void makeDue(KeptRecord guess, int number) {
    guess.state = State.DUE;
    due.put(number, guess);
  }

  @Nullable KeptRecord takeDue(int number) {
    KeptRecord guess = due.remove(number);
    if (guess != null) {
      remove(guess);
    }
    return guess;
  }

  /** Follows the kept records from a subgoal that is due, as far as there is room. */
  void lookAheadFrom(int number, long key) {
    if (!(add(key, subgoals.peerOf(number), subgoals.binding(number))
        instanceof KeptRecord first)) {
      return;
    }
    makeDue(first, number);
    try {
      for (List<KeptRecord> level = List.of(first); !level.isEmpty() && table.isOpen(); ) {
        level = addCallsOf(level);
      }
    } catch (MalformedException _) {
      // The disk has damaged one. It will not be confirmed, and the walk goes on from its call.
    }
  }

  boolean hasUnsent(int node) {
    if (!(unsent.get(node) instanceof Queue<KeptRecord> queue)) {
      return false;
    }
    while (queue.peek() instanceof KeptRecord first && first.state != State.GUESSED) {
      queue.remove();
    }
    return !queue.isEmpty();
  }

  /** There must be {@linkplain #hasUnsent one}. */
  KeptRecord takeUnsent(int node) {
    return unsent.get(node).remove();
  }

  void addUnsent(int node, KeptRecord guess) {
    boolean isFirst = !hasUnsent(node);
    guess.state = State.GUESSED;
    unsent.computeIfAbsent(node, _ -> new ArrayDeque<>(4)).add(guess);
    if (isFirst) {
      host.guessesDue(node);
    }
  }

  private List<KeptRecord> addCallsOf(List<KeptRecord> level) {
    List<KeptRecord> next = new ArrayList<>();
    entries.clear();
    level.forEach(each -> each.writeEntry(entries));
    for (var entry = new RecordEntry(entries.asRow(), bindingWidth); entry.next(); ) {
      while (entry.nextCall()) {
        if (entry.parts() != WalkSubgoals.BOTH) {
          continue; // A kept record has both, and nobody has asked for this one's calls.
        }
        long key = table.keyOf(entry.subgoal());
        int node = byKey.containsKey(key) ? -1 : host.nodeForGuesses(entry.callee());
        if (node >= 0
            && !subgoals.has(entry.callee(), entry.binding())
            && add(key, entry.callee(), entry.binding()) instanceof KeptRecord guess) {
          addUnsent(node, guess);
          next.add(guess);
        }
      }
    }
    return next;
  }

  private @Nullable KeptRecord add(long key, int peer, Row binding) {
    if (byKey.size() < (table.hasMinutes ? MOST_WITH_MINUTES : MOST)
        && !byKey.containsKey(key)
        && host.hasRoomForGuesses()
        && table.find(key, peer, binding) instanceof KeptRecord guess) {
      byKey.put(key, guess);
      bytes += guess.memoryBytes();
      return guess;
    }
    return null;
  }
}
