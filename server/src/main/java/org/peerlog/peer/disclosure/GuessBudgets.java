package org.peerlog.peer.disclosure;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wrong part numbers that each member has tried at this node's peers. Safe for many threads.
 */
public final class GuessBudgets implements Guesses {
  /** Different ones, for each asker and copy, in the day that begins with the first. */
  public static final int MISSES_A_DAY = 5000;

  private static final Logger LOG = LoggerFactory.getLogger(GuessBudgets.class);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private record Pair(Text asker, Text maker) {}

  private record Budget(long untilMillis, IntSet misses, boolean isUsedUp) {}

  private final InstantSource clock;
  private final Map<Pair, Budget> budgets = new ConcurrentHashMap<>();

  GuessBudgets(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public boolean isSweeping(Peer asker, Peer maker) {
    return isUsedUp(new Pair(asker.name(), maker.name()));
  }

  @Override
  public void countMiss(Peer asker, Peer maker, int numberHash) {
    long now = clock.millis();
    budgets.compute(
        new Pair(asker.name(), maker.name()),
        (_, last) -> {
          Budget budget =
              last == null || now >= last.untilMillis
                  ? new Budget(now + DAY_MILLIS, new IntOpenHashSet(), /* isUsedUp= */ false)
                  : last;
          budget.misses.add(numberHash);
          if (budget.misses.size() < MISSES_A_DAY) {
            return budget;
          }
          LOG.warn("{} seems to be guessing the part numbers of {}", asker.name(), maker.name());
          return new Budget(now + DAY_MILLIS, new IntOpenHashSet(), /* isUsedUp= */ true);
        });
  }

  @Override
  public void forgive(Peer asker, Peer maker, int numberHash) {
    budgets.computeIfPresent(
        new Pair(asker.name(), maker.name()),
        (_, budget) -> {
          budget.misses.remove(numberHash);
          return budget;
        });
  }

  /** The members whose guesses this maker's copy is refusing. */
  public List<Text> sweepersAt(Peer maker) {
    return budgets.keySet().stream()
        .filter(pair -> pair.maker.equals(maker.name()) && isUsedUp(pair))
        .map(Pair::asker)
        .sorted()
        .toList();
  }

  /** One line for each budget that is used up. */
  String refusals() {
    return budgets.entrySet().stream()
        .filter(each -> each.getValue().isUsedUp)
        .map(
            each ->
                each.getKey().asker
                    + " "
                    + each.getKey().maker
                    + " "
                    + each.getValue().untilMillis
                    + "\n")
        .sorted()
        .collect(Collectors.joining());
  }

  /** Takes what {@link #refusals} gave, less any line that is damaged. */
  void restore(String refusals) {
    for (String line :
        refusals.lines().filter(each -> each.matches("\\S+ \\S+ \\d{1,18}")).toList()) {
      String[] words = line.split(" ", -1);
      long until = Math.min(Long.parseLong(words[2]), clock.millis() + DAY_MILLIS);
      budgets.put(
          new Pair(Value.of(words[0]), Value.of(words[1])),
          new Budget(until, new IntOpenHashSet(), /* isUsedUp= */ true));
    }
  }

  private boolean isUsedUp(Pair pair) {
    return budgets.get(pair) instanceof Budget budget
        && budget.isUsedUp
        && clock.millis() < budget.untilMillis;
  }
}
