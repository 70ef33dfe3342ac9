package org.peerlog.keelworks.graph;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Hub fasteners. Each has 10,000 direct users spread over all peers (in a small graph, a quarter of
 * tier 1), and about a quarter of tier 1 uses one.
 */
final class Fasteners implements Wiring {
  private static final int USERS = 10_000;
  private static final int USER_TIER = 1;

  private final Members members;
  private final int stride;
  private final int[] makers;

  Fasteners(Dice dice, Members members) {
    this.members = members;
    stride = Math.max(4, members.made(USER_TIER) / USERS);
    makers = new int[stride / 4];
    Arrays.setAll(makers, hub -> (int) Dice.zipf(dice.unit(hub, 0), members.count()));
  }

  long hub(int programme, int number) {
    int hub = number % makers.length;
    return Parts.of(makers[hub], programme, Parts.FASTENER, hub);
  }

  @Override
  public void parts(int peer, int programme, LongConsumer out) {
    for (int hub = 0; hub < makers.length; hub++) {
      if (makers[hub] == peer) {
        out.accept(hub(programme, hub));
      }
    }
  }

  @Override
  public void components(long part, LongConsumer out) {
    if (Parts.kind(part) == USER_TIER) {
      int number = members.number(part);
      if (number % stride < makers.length && number / stride < USERS) {
        out.accept(hub(Parts.programme(part), number % stride));
      }
    }
  }

  @Override
  public void users(long part, LongConsumer out) {
    if (Parts.kind(part) == Parts.FASTENER) {
      int end = Math.min(members.made(USER_TIER), USERS * stride);
      for (int number = Parts.index(part); number < end; number += stride) {
        out.accept(members.numbered(Parts.programme(part), USER_TIER, number));
      }
    }
  }
}
