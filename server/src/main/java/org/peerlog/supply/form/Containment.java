package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * Finds the products that contain some assemblies, by one climb of the bills from them all. Many
 * findings lie below the same loops and sub-assemblies. So after a long climb, about as much work
 * again goes into keeping the products of parts that climbs share, and later climbs stop there.
 */
final class Containment {
  private static final int LONG_CLIMB = 32;

  /** The results that are kept take at most this much for each part of the portfolio. */
  private static final int KEPT_BYTES_PER_PART = 128;

  private static final long SET_BYTES = 48;

  private final Bills bills;
  private final Holders holders;
  private final int[] places;
  private final MemoryAccount memory;
  private final @Nullable BitSet[] kept;
  private long room;

  /** By part: the number of the last climb that met it. */
  private final int[] met;

  private final int[] waiting;
  private int climbs;

  /** How many parts the last climb met. They are the first in {@link #waiting}. */
  private int count;

  /** The parts that some long climb has met. */
  private final BitSet visited = new BitSet();

  /**
   * @param places by part, its place among the products, or -1
   */
  Containment(Bills bills, Holders holders, int[] places, MemoryAccount memory) {
    this.bills = bills;
    this.holders = holders;
    this.places = places;
    this.memory = memory;
    memory.reserve(5L * Integer.BYTES * places.length);
    kept = new BitSet[places.length];
    met = new int[places.length];
    waiting = new int[places.length];
    room = (long) KEPT_BYTES_PER_PART * places.length;
  }

  /** The places of the products that are one of these assemblies, or contain one. */
  BitSet productsWith(IntList assemblies) {
    BitSet products = climb(assemblies);
    if (count >= LONG_CLIMB && bytesOf(products) <= room) {
      keepSomeOf(Arrays.copyOf(waiting, count));
    }
    return products;
  }

  /**
   * The part halfway up shortens the climbs from above the start, and the nearest ones the others.
   */
  private void keepSomeOf(int[] climbed) {
    int halfway = climbed[climbed.length / 2];
    if (visited.get(halfway)) {
      var _ = keep(halfway);
    }
    int work = 0;
    for (int part : climbed) {
      if (work < climbed.length && visited.get(part)) {
        work += keep(part);
      }
      visited.set(part);
    }
  }

  /** Returns how many parts it met. */
  private int keep(int part) {
    if (kept[part] != null) {
      return 0;
    }
    BitSet products = climb(IntList.of(part));
    if ((count >= LONG_CLIMB || bytesOf(products) <= KEPT_BYTES_PER_PART)
        && bytesOf(products) <= room) {
      memory.reserve(bytesOf(products));
      room -= bytesOf(products);
      kept[part] = products;
    }
    return count;
  }

  private static long bytesOf(BitSet products) {
    return SET_BYTES + products.size() / Byte.SIZE;
  }

  private BitSet climb(IntList starts) {
    var products = new BitSet();
    climbs++;
    count = 0;
    starts.forEach(this::meet);
    for (int next = 0; next < count; next++) {
      int part = waiting[next];
      if (kept[part] instanceof BitSet known) {
        products.or(known);
        continue;
      }
      if (places[part] >= 0) {
        products.set(places[part]);
      }
      for (int use = bills.newestUse(part); use != Chains.END; use = bills.olderUse(use)) {
        meet(bills.assemblyOf(use));
      }
      holders.of(part).forEach(this::meet);
    }
    Fuel.spend(count, 0);
    return products;
  }

  private void meet(int assembly) {
    if (met[assembly] != climbs) {
      met[assembly] = climbs;
      waiting[count++] = assembly;
    }
  }
}
