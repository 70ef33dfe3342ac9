package org.peerlog.keelworks.graph;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Recycling loops: one part at each of 30 to 60 peers (or at every peer, if there are fewer), each
 * made from the next. One tier-2 part in 200 uses a loop's part, so about half of audits meet one.
 */
final class Loops implements Wiring {
  private static final int ENTRY_TIER = 2;
  private static final int SLOTS = 64;

  private final Members members;
  private final int stride;
  private final int[][] chains;

  Loops(Dice dice, Members members) {
    this.members = members;
    stride = Math.clamp(members.made(ENTRY_TIER) / 200, 5, 200);
    chains = new int[Math.max(1, members.partsPerProgramme() / 20_000)][];
    Arrays.setAll(
        chains, loop -> members.supplyChain(dice.bits(loop), 30 + dice.below(31, loop, 0)));
  }

  @Override
  public void parts(int peer, int programme, LongConsumer out) {
    for (int loop = 0; loop < chains.length; loop++) {
      for (int position = 0; position < chains[loop].length; position++) {
        if (chains[loop][position] == peer) {
          out.accept(link(programme, loop, position));
        }
      }
    }
  }

  @Override
  public void components(long part, LongConsumer out) {
    int programme = Parts.programme(part);
    if (Parts.kind(part) == Parts.LOOP) {
      out.accept(link(programme, Parts.index(part) / SLOTS, Parts.index(part) % SLOTS + 1));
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

  private long link(int programme, int loop, int position) {
    int wrapped = Math.floorMod(position, chains[loop].length);
    return Parts.of(chains[loop][wrapped], programme, Parts.LOOP, loop * SLOTS + wrapped);
  }
}
