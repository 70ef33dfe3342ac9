package org.peerlog.datalog.fairness;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Work that waits for a turn. The next turn goes to the member with the least {@link Usage}, and
 * within it to the token with the least. Equals take turns, so if no usage is ever added, this is a
 * round robin. However much one token has waiting, it stands in the others' way only once.
 */
public final class FairQueue<T> {
  private final Usage usage;
  private final Supplier<Queue<T>> newQueue;

  /** Only those with work waiting, and the one whose last turn is longest ago first. */
  private final SequencedMap<Integer, SequencedMap<Asker, Queue<T>>> members =
      new LinkedHashMap<>();

  private int size;

  /** Each token's own work is served in order of arrival. */
  public FairQueue(Usage usage) {
    this(usage, ArrayDeque::new);
  }

  /**
   * @param newQueue makes the queue that orders one token's own work
   */
  public FairQueue(Usage usage, Supplier<Queue<T>> newQueue) {
    this.usage = usage;
    this.newQueue = newQueue;
  }

  public void add(Asker asker, T work) {
    members
        .computeIfAbsent(asker.member(), _ -> new LinkedHashMap<>(2))
        .computeIfAbsent(asker, _ -> newQueue.get())
        .add(work);
    size++;
  }

  public @Nullable T poll(long now) {
    return poll(_ -> true, now);
  }

  /** Passes over the tokens that may not have a turn now. Null if that leaves none. */
  public @Nullable T poll(Predicate<Asker> mayHaveTurn, long now) {
    Asker next = null;
    long least = Long.MAX_VALUE;
    for (var member : members.entrySet()) {
      long used = usage.ofMember(member.getKey(), now);
      if (used < least && leastServed(member.getValue(), mayHaveTurn, now) instanceof Asker asker) {
        next = asker;
        least = used;
      }
    }
    if (next == null) {
      return null;
    }
    var tokens = requireNonNull(members.get(next.member()));
    Queue<T> queue = requireNonNull(tokens.get(next));
    tokens.putLast(next, queue);
    members.putLast(next.member(), tokens);
    T work = queue.remove();
    removed(next, queue);
    return work;
  }

  /** Returns whether it was waiting. */
  public boolean remove(Asker asker, T work) {
    if (queueOf(asker) instanceof Queue<T> queue && queue.remove(work)) {
      removed(asker, queue);
      return true;
    }
    return false;
  }

  public void removeIf(Predicate<T> isOver) {
    for (var tokens : members.values()) {
      for (Queue<T> queue : tokens.values()) {
        int before = queue.size();
        queue.removeIf(isOver);
        size -= before - queue.size();
      }
      tokens.values().removeIf(Queue::isEmpty);
    }
    members.values().removeIf(SequencedMap::isEmpty);
  }

  public int size() {
    return size;
  }

  /** How many tokens have work waiting. */
  public int tokens() {
    return members.values().stream().mapToInt(SequencedMap::size).sum();
  }

  public int sizeOf(Asker asker) {
    return queueOf(asker) instanceof Queue<T> queue ? queue.size() : 0;
  }

  /** Compares only so many, so that a member can't make a turn costly by making up names. */
  private @Nullable Asker leastServed(
      SequencedMap<Asker, Queue<T>> tokens, Predicate<Asker> mayHaveTurn, long now) {
    Asker next = null;
    long least = Long.MAX_VALUE;
    int compared = 0;
    for (Asker asker : tokens.keySet()) {
      if (least == 0 || compared == Usage.MOST_TOKENS) {
        break;
      }
      if (mayHaveTurn.test(asker)) {
        compared++;
        long used = usage.of(asker, now);
        next = used < least ? asker : next;
        least = Math.min(used, least);
      }
    }
    return next;
  }

  private @Nullable Queue<T> queueOf(Asker asker) {
    var tokens = members.get(asker.member());
    return tokens == null ? null : tokens.get(asker);
  }

  private void removed(Asker asker, Queue<T> queue) {
    size--;
    if (queue.isEmpty()) {
      members.computeIfPresent(
          asker.member(),
          (_, tokens) -> {
            tokens.remove(asker);
            return tokens.isEmpty() ? null : tokens;
          });
    }
  }
}
