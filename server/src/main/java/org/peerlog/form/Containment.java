package org.peerlog.form;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.collection.Chains;
import org.peerlog.memory.MemoryAccount;

/**
 * Finds the products that contain an assembly, by climbing the bills. Many findings lie below the
 * same loops and sub-assemblies, so the result of a long climb is kept, and later climbs stop
 * there.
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

  /**
   * @param places by part, its place among the products, or -1
   */
  Containment(Bills bills, Holders holders, int[] places, MemoryAccount memory) {
    this.bills = bills;
    this.holders = holders;
    this.places = places;
    this.memory = memory;
    memory.reserve(4L * Integer.BYTES * places.length);
    kept = new BitSet[places.length];
    met = new int[places.length];
    waiting = new int[places.length];
    room = (long) KEPT_BYTES_PER_PART * places.length;
  }

  /** Adds the places of the products that are this assembly, or contain it. */
  void addProductsWith(int assembly, BitSet found) {
    found.or(kept[assembly] instanceof BitSet known ? known : climb(assembly));
  }

  private BitSet climb(int start) {
    var products = new BitSet();
    met[start] = ++climbs;
    waiting[0] = start;
    int count = 1;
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
        count = meet(bills.assemblyOf(use), count);
      }
      IntList above = holders.of(part);
      for (int i = 0; i < above.size(); i++) {
        count = meet(above.getInt(i), count);
      }
    }
    long bytes = SET_BYTES + products.size() / Byte.SIZE;
    if (count >= LONG_CLIMB && bytes <= room) {
      memory.reserve(bytes);
      room -= bytes;
      kept[start] = products;
    }
    return products;
  }

  /** Returns how many parts this climb has met now. */
  private int meet(int assembly, int count) {
    if (met[assembly] == climbs) {
      return count;
    }
    met[assembly] = climbs;
    waiting[count] = assembly;
    return count + 1;
  }
}
