package org.peerlog.supply.form;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.RowLog;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** A portfolio's products, each known by its place in the order of their names. */
final class Products {
  private static final byte[] SEPARATOR = {',', ' '};

  final ProductSets sets;
  final ProductReach reach;

  private final Bills bills;
  private final Holders holders;
  private final Containment containment;

  /** By place. */
  private final int[] parts;

  /** By part: its place plus one, or 0. */
  private final Ints places;

  /** By place, as they are listed. */
  private final RowLog names;

  Products(Judgement judgement, MemoryAccount memory) {
    bills = judgement.bills();
    holders = judgement.holders();
    Parts all = judgement.parts();
    parts = all.listed().filter(part -> judgement.isRoot(part, Portfolio.PRODUCT)).toArray();
    memory.reserve(2L * Integer.BYTES * parts.length);
    IntArrays.mergeSort(parts, all::compare);
    places = new Ints(memory);
    names = new RowLog(memory);
    for (int place = 0; place < parts.length; place++) {
      places.set(parts[place], place + 1);
      byte[] name = listed(all.nameOf(parts[place]));
      names.add(new Row(name, 0, name.length));
    }
    sets = new ProductSets(parts.length, memory);
    containment = new Containment(bills, holders, sets, this::placeOf, memory);
    reach = new ProductReach(judgement, containment, sets, this::placeOf, memory);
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

  int count() {
    return parts.length;
  }

  int partAt(int place) {
    return parts[place];
  }

  /** -1 if the part is no product, or is itself -1. */
  int placeOf(int part) {
    return part < 0 ? -1 : places.get(part) - 1;
  }

  Containment containment() {
    return containment;
  }

  /** The products whose audits have the part by this supply, at any depth, or are of that part. */
  int with(int part, Bills.Supply supply) {
    int above = sets.unionOf(supply.uses(), use -> reach.of(bills.assemblyOf(use)));
    above = holders.isAllFollowed() ? above : sets.intersection(above, reach.of(part));
    return placeOf(part) >= 0 && supply.nonMember() == null
        ? sets.union(above, sets.only(placeOf(part)))
        : above;
  }

  /** The first product whose audit has the part, if possible among some. It is a part, or -1. */
  int firstWith(int part, int some) {
    int all = reach.of(part);
    int both = sets.intersection(all, some);
    var places = new IntArrayList();
    sets.forEach(both == ProductSets.EMPTY ? all : both, places::add);
    return places.isEmpty() ? -1 : parts[places.getInt(0)];
  }

  /**
   * The names of so many products with commas between, in as few texts as hold them, and at least
   * one.
   */
  record Listing(int count, List<Text> texts) {}

  Listing list(int set) {
    var lister = new Lister();
    var name = new Row();
    sets.forEach(set, place -> lister.add(names.get(place, name)));
    lister.endText();
    return new Listing(lister.count, lister.texts);
  }

  /** Likewise, for products that are not among these. */
  static List<Text> listsOf(List<Value> products) {
    Fuel.spend(products.size(), 0);
    var lister = new Lister();
    products.stream()
        .map(Products::listed)
        .forEach(name -> lister.add(new Row(name, 0, name.length)));
    lister.endText();
    return lister.texts;
  }

  private static final class Lister {
    final List<Text> texts = new ArrayList<>(1);
    int count;
    private final ByteWriter text = new ByteWriter(64);

    void add(Row name) {
      if (count > 0 && text.size() + SEPARATOR.length + name.length() > SizeLimits.TEXT_BYTES) {
        endText();
      } else if (count > 0) {
        text.putRaw(SEPARATOR, 0, SEPARATOR.length);
      }
      text.putRaw(name);
      count++;
    }

    void endText() {
      texts.add(new Text(text.toArray()));
      text.clear();
    }
  }
}
