package org.peerlog.supply.form;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The findings of a portfolio's slices, each kept once. Slices come in the order of their products'
 * names, so the rows are the same however the portfolio was cut.
 */
final class MergedFindings {
  private static final int NAME_BYTES = 32;

  private final MemoryAccount memory;
  private final RowSet findings;

  /** By finding, an item for each product that it affects. */
  private final Chains affected;

  /** By item, the product's place in {@link #names}. */
  private final Ints places;

  private final List<byte[]> names = new ArrayList<>();
  private int items;
  private int firstPlace;

  MergedFindings(MemoryAccount memory) {
    this.memory = memory;
    findings = new RowSet(memory);
    affected = new Chains(memory);
    places = new Ints(memory);
  }

  void beginSlice(List<byte[]> products) {
    memory.reserve(products.stream().mapToLong(name -> NAME_BYTES + name.length).sum());
    firstPlace = names.size();
    names.addAll(products);
  }

  /**
   * @param products places among those of the slice
   */
  void add(Value[] finding, BitSet products) {
    int number = RowSet.numberOf(findings.add(0, Row.of(finding)));
    for (int place = products.nextSetBit(0); place >= 0; place = products.nextSetBit(place + 1)) {
      affected.add(number);
      places.set(items++, firstPlace + place);
    }
  }

  Stream<Value[]> rows() {
    return IntStream.range(0, findings.size())
        .boxed()
        .mapMulti(
            (number, rows) ->
                Portfolio.rowsOf(findings.row(number).values(), namesOf(number), !names.isEmpty())
                    .forEach(rows));
  }

  private List<byte[]> namesOf(int finding) {
    List<byte[]> newestFirst = new ArrayList<>();
    for (int item = affected.newest(finding); item != Chains.END; item = affected.older(item)) {
      newestFirst.add(names.get(places.get(item)));
    }
    return newestFirst.reversed();
  }
}
