package org.peerlog.supply.form;

import java.util.function.ObjIntConsumer;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Row;

/** Reads the {@link Pack} in one cell of a dossier. */
final class PackReader {
  private final ByteWriter scratch = new ByteWriter(128);
  private final Row values = new Row();
  private final Row row = new Row();

  /** Whether the cell is a text. Otherwise it may count rows that come by themselves. */
  static boolean isPack(Row cell) {
    return cell.bytes()[cell.from()] != 0;
  }

  /** A view of the pack itself, which is valid until this reader is next used. */
  Row textOf(Row cell) {
    int lastOfLength = cell.from();
    while (cell.bytes()[lastOfLength] < 0) {
      lastOfLength++;
    }
    return values.wrap(cell.bytes(), lastOfLength + 1, cell.to());
  }

  /** Gives each row with the part's number. Returns how many, or -1 if the pack is malformed. */
  int read(int part, Row cell, int width, ObjIntConsumer<Row> add) {
    if (!Pack.unpack(textOf(cell), scratch)) {
      return -1;
    }
    int count = 0;
    for (int at = values.from(); at < values.to(); at = row.to(), count++) {
      try {
        row.wrap(values.bytes(), at, values.to()).keepFirst(width);
      } catch (MalformedException _) {
        return -1;
      }
      add.accept(row, part);
    }
    return count;
  }
}
