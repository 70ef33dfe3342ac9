package org.peerlog.supply.rules;

import java.util.Arrays;
import java.util.function.Predicate;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** Finds a lot among a peer's stored rows, however it is spelt. */
public final class Lots {
  private Lots() {}

  /**
   * Whether a row has that part in a column, has that lot of it, and passes a test. It is false if
   * the table lacks its standard index for that column.
   */
  public static boolean has(
      Snapshot peer, String table, int column, Value part, Value lot, Predicate<Value[]> test) {
    if (!(FactRows.declaration(peer.program(), table) instanceof Declaration stored)
        || !(lot instanceof Text text)) {
      return false;
    }
    for (Index index : stored.indexes()) {
      int folded = TraceRules.foldedColumn(index);
      if (folded >= 0 && index.columns().getFirst() == column) {
        return !peer.isEmpty(index)
            && has(peer, index.folding(folded), part, Folding.keyOf(text), test);
      }
    }
    return false;
  }

  private static boolean has(
      Snapshot peer, Index index, Value part, Text key, Predicate<Value[]> test) {
    int width = index.columns().size();
    for (Page page = peer.readFolded(index, part, key); ; page = page.rest().get()) {
      for (int i = 0; i < page.rows(); i++) {
        Value[] row = Arrays.copyOfRange(page.cells(), i * width, (i + 1) * width);
        if (row[index.foldedColumn()] instanceof Text lot
            && Folding.keyOf(lot).equals(key)
            && test.test(row)) {
          return true;
        }
      }
      if (page.rest() == null) {
        return false;
      }
    }
  }
}
