package org.peerlog.keelworks.graph;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * What hangs from the {@link Loops} in the variant that has many of them.
 *
 * <p>A quarter of a loop's parts each carry a sub-assembly, which is made in house or bought, and
 * which is built on an ordinary part of tier 1, 2 or 3. Loops come in groups of three, and each
 * leads into the next of its group, or the last into the first, with a chance of one half. The
 * groups are what keeps an answer from growing to all the loops there are.
 *
 * <p>The edges are few, and alike in every programme, so they are simply listed.
 */
final class LoopBranches implements Wiring {
  private static final int GROUP = 3;
  private static final int CARRYING_ONE_IN = 4;
  private static final int BREAKABLE_CARRIERS_ONE_IN = 6;
  private static final int TOP_CARRIED_TIER = 3;

  private final Dice dice;
  private final Members members;
  private final LongArrayList[] made;
  private final Long2ObjectOpenHashMap<LongList> components = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<LongList> users = new Long2ObjectOpenHashMap<>();

  LoopBranches(Dice dice, Members members, Loops loops) {
    this.dice = dice;
    this.members = members;
    made = new LongArrayList[members.count()];
    Arrays.setAll(made, _ -> new LongArrayList());
    for (int loop = 0; loop < loops.count(); loop++) {
      for (int position = 0; position < loops.length(loop); position++) {
        long link = loops.link(0, loop, position);
        if (carries(link)) {
          hangSubAssembly(link);
        }
      }
      int next = loop - loop % GROUP + (loop + 1) % GROUP;
      if (next < loops.count() && dice.below(2, loop, -1) == 0) {
        connect(
            loops.link(0, loop, dice.below(loops.length(loop), loop, -2)),
            loops.link(0, next, dice.below(loops.length(next), loop, -3)));
      }
    }
  }

  /**
   * Whether writes may break a loop at this part of it, as they may at about two parts of each
   * loop. Such a part carries a sub-assembly, so it is never left without a bill.
   */
  boolean isBreakable(long link) {
    return carries(Parts.inProgramme(link, 0))
        && dice.below(BREAKABLE_CARRIERS_ONE_IN, link, 1) == 0;
  }

  @Override
  public void parts(int peer, int programme, LongConsumer out) {
    made[peer].forEach(part -> out.accept(Parts.inProgramme(part, programme)));
  }

  @Override
  public void components(long part, LongConsumer out) {
    if (Parts.kind(part) == Parts.LOOP || Parts.kind(part) == Parts.CARRIED) {
      follow(components, part, out);
    }
  }

  @Override
  public void users(long part, LongConsumer out) {
    follow(users, part, out);
  }

  private boolean carries(long link) {
    return dice.below(CARRYING_ONE_IN, link, 0) == 0;
  }

  private void hangSubAssembly(long link) {
    int[] suppliers = members.suppliers(Parts.maker(link));
    int maker =
        dice.below(2, link, 2) == 0
            ? Parts.maker(link)
            : suppliers[dice.below(suppliers.length, link, 3)];
    long carried = Parts.of(maker, 0, Parts.CARRIED, Parts.index(link));
    int tier = 1 + dice.below(TOP_CARRIED_TIER, link, 4);
    made[maker].add(carried);
    connect(link, carried);
    connect(carried, Parts.of(maker, 0, tier, dice.below(members.made(maker, tier), link, 5)));
  }

  private void connect(long assembly, long component) {
    components.computeIfAbsent(assembly, (long _) -> new LongArrayList(1)).add(component);
    users.computeIfAbsent(component, (long _) -> new LongArrayList(1)).add(assembly);
  }

  private static void follow(Long2ObjectOpenHashMap<LongList> edges, long part, LongConsumer out) {
    edges
        .getOrDefault(Parts.inProgramme(part, 0), LongList.of())
        .forEach(other -> out.accept(Parts.inProgramme(other, Parts.programme(part))));
  }
}
