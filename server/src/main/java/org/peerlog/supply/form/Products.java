package org.peerlog.supply.form;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** A portfolio's products, each known by its place in the order of their names. */
final class Products {
  private static final int PRODUCT_BYTES = 64;
  private static final byte[] SEPARATOR = {',', ' '};

  /** As they are listed. */
  private final byte[][] names;

  /** By part, or -1. */
  private final int[] places;

  private final Bills bills;
  private final Holders holders;
  private final Containment containment;

  Products(
      Parts parts, Bills bills, Holders holders, IntPredicate isProduct, MemoryAccount memory) {
    this.bills = bills;
    this.holders = holders;
    memory.reserve((long) Integer.BYTES * parts.size());
    int[] sorted = parts.listed().filter(isProduct).toArray();
    IntArrays.mergeSort(sorted, parts::compare);
    places = new int[parts.size()];
    Arrays.fill(places, -1);
    names = new byte[sorted.length][];
    for (int place = 0; place < sorted.length; place++) {
      places[sorted[place]] = place;
      names[place] = listed(parts.nameOf(sorted[place]));
      memory.reserve((long) PRODUCT_BYTES + names[place].length);
    }
    containment = new Containment(bills, holders, places, memory);
  }

  /** In quotes if it could otherwise be taken for two, and shortened if it then fits no text. */
  private static byte[] listed(Value product) {
    String name = product.toString();
    byte[] whole =
        (name.contains(",") || name.contains("\"") ? QueryText.constant(product) : name)
            .getBytes(UTF_8);
    return whole.length <= SizeLimits.TEXT_BYTES
        ? whole
        : listed(Value.of(Outcome.shortened(product) + "…"));
  }

  boolean isEmpty() {
    return names.length == 0;
  }

  /** -1 if the part is no product, or is itself -1. */
  int placeOf(int part) {
    return part < 0 ? -1 : places[part];
  }

  /** The products that have the part by one of these supplies, at any depth, or are that part. */
  BitSet with(int part, List<Bills.Supply> supplies) {
    var assemblies = new IntArrayList();
    supplies.forEach(
        each -> each.uses().forEach((int use) -> assemblies.add(bills.assemblyOf(use))));
    BitSet found = containment.productsWith(assemblies);
    if (places[part] >= 0 && supplies.stream().anyMatch(each -> each.nonMember() == null)) {
      found.set(places[part]);
    }
    return found;
  }

  /** The products that contain one of the part's {@link Holders}. */
  BitSet aboveHoldersOf(int part) {
    return containment.productsWith(holders.of(part));
  }

  /** By place. */
  List<byte[]> names() {
    return Arrays.asList(names);
  }

  List<byte[]> namesOf(BitSet some) {
    return some.stream().mapToObj(place -> names[place]).toList();
  }

  static List<Text> listsOf(List<Value> products) {
    return lists(products.stream().map(Products::listed).toList());
  }

  /** The names with commas between, in as few texts as hold them, and at least one. */
  static List<Text> lists(List<byte[]> some) {
    Fuel.spend(some.size(), 0);
    List<Text> lists = new ArrayList<>(1);
    var list = new ByteWriter(64);
    boolean isFirst = true;
    for (byte[] name : some) {
      if (!isFirst && list.size() + SEPARATOR.length + name.length > SizeLimits.TEXT_BYTES) {
        lists.add(new Text(list.toArray()));
        list.clear();
      } else if (!isFirst) {
        list.putRaw(SEPARATOR, 0, SEPARATOR.length);
      }
      list.putRaw(name, 0, name.length);
      isFirst = false;
    }
    lists.add(new Text(list.toArray()));
    return lists;
  }
}
