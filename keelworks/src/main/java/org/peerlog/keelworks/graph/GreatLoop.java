package org.peerlog.keelworks.graph;

import java.util.function.LongConsumer;

/**
 * 20,000 parts at 50 peers (fewer in a small graph), each of which is a source of all the others.
 * That can be read in two ways, which are hard in different ways, so the graph has both.
 */
abstract sealed class GreatLoop implements Wiring {
  private final int kind;
  private final int[] chain;

  /** Parts at each peer of the chain. */
  final int width;

  private GreatLoop(int kind, Dice dice, Members members) {
    this.kind = kind;
    chain = members.supplyChain(dice.bits(kind), 50);
    width = Math.max(2, Math.min(20_000, members.partsPerProgramme() / 20) / chain.length);
  }

  final long part(int number) {
    int wrapped = Math.floorMod(number, width * chain.length);
    return Parts.of(chain[wrapped / width], 0, kind, wrapped);
  }

  @Override
  public final void parts(int peer, int programme, LongConsumer out) {
    for (int station = 0; station < chain.length && programme == 0; station++) {
      for (int i = 0; i < width && chain[station] == peer; i++) {
        out.accept(part(station * width + i));
      }
    }
  }

  /** One cycle: every part has one component, so the search is 20,000 steps deep. */
  static final class Ring extends GreatLoop {
    Ring(Dice dice, Members members) {
      super(Parts.RING, dice, members);
    }

    @Override
    public void components(long part, LongConsumer out) {
      if (Parts.kind(part) == Parts.RING) {
        out.accept(part(Parts.index(part) + 1));
      }
    }

    @Override
    public void users(long part, LongConsumer out) {
      if (Parts.kind(part) == Parts.RING) {
        out.accept(part(Parts.index(part) - 1));
      }
    }
  }

  /** Many cycles: every part has two components at the next peer, as in a de Bruijn graph. */
  static final class Braid extends GreatLoop {
    Braid(Dice dice, Members members) {
      super(Parts.BRAID, dice, members);
    }

    @Override
    public void components(long part, LongConsumer out) {
      if (Parts.kind(part) == Parts.BRAID) {
        int strand = Parts.index(part) % width;
        int next = Parts.index(part) - strand + width;
        out.accept(part(next + 2 * strand % width));
        out.accept(part(next + (2 * strand + 1) % width));
      }
    }

    @Override
    public void users(long part, LongConsumer out) {
      if (Parts.kind(part) == Parts.BRAID) {
        int strand = Parts.index(part) % width;
        int previous = Parts.index(part) - strand - width;
        out.accept(part(previous + strand / 2));
        out.accept(part(previous + (strand + width) / 2));
      }
    }
  }
}
