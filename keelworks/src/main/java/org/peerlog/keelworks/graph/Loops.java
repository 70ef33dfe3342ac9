package org.peerlog.keelworks.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Recycling loops: one part at each of 30 to 60 peers (or at every peer, if there are fewer), each
 * made from the next. One tier-2 part in 200 uses a loop's part, so about half of audits meet one.
 */
final class Loops implements Wiring {
  static final int ENTRY_TIER = 2;
  private static final int SLOTS = 64;

  private final Members members;
  private final int stride;
  private final int[][] chains;

  /** Each peer's parts, in programme 0. */
  private final LongArrayList[] made;

  Loops(Dice dice, Members members, boolean many) {
    this.members = members;
    stride = Math.clamp(members.made(ENTRY_TIER) / 200, 5, 200);
    int parts = members.partsPerProgramme();
    chains = new int[many ? Math.max(6, parts / 1_500) : Math.max(1, parts / 20_000)][];
    Arrays.setAll(
        chains, loop -> members.supplyChain(dice.bits(loop), 30 + dice.below(31, loop, 0)));
    made = new LongArrayList[members.count()];
    Arrays.setAll(made, _ -> new LongArrayList());
    for (int loop = 0; loop < chains.length; loop++) {
      for (int position = 0; position < chains[loop].length; position++) {
        made[chains[loop][position]].add(link(0, loop, position));
      }
    }
  }

  int count() {
    return chains.length;
  }

  int length(int loop) {
    return chains[loop].length;
  }

  static boolean isFirst(long part) {
    return Parts.index(part) % SLOTS == 0;
  }

  /** The part of the same loop that a loop's part is made from. */
  long next(long part) {
    return link(Parts.programme(part), Parts.index(part) / SLOTS, Parts.index(part) % SLOTS + 1);
  }

  @Override
  public void parts(int peer, int programme, LongConsumer out) {
    made[peer].forEach(part -> out.accept(Parts.inProgramme(part, programme)));
  }

  @Override
  public void components(long part, LongConsumer out) {
    int programme = Parts.programme(part);
    if (Parts.kind(part) == Parts.LOOP) {
      out.accept(next(part));
    } else if (Parts.kind(part) == ENTRY_TIER && members.number(part) % stride == stride - 1) {
      int entry = members.number(part) / stride;
      out.accept(link(programme, entry % chains.length, entry / chains.length));
    }
  }

  @Override
  public void users(long part, LongConsumer out) {
    if (Parts.kind(part) != Parts.LOOP) {
      return;
    }
    int programme = Parts.programme(part);
    int loop = Parts.index(part) / SLOTS;
    int position = Parts.index(part) % SLOTS;
    out.accept(link(programme, loop, position - 1));
    int entries = members.made(ENTRY_TIER) / stride;
    int step = chains[loop].length * chains.length;
    for (int entry = position * chains.length + loop; entry < entries; entry += step) {
      out.accept(members.numbered(programme, ENTRY_TIER, entry * stride + stride - 1));
    }
  }

  long link(int programme, int loop, int position) {
    int wrapped = Math.floorMod(position, chains[loop].length);
    return Parts.of(chains[loop][wrapped], programme, Parts.LOOP, loop * SLOTS + wrapped);
  }
}
