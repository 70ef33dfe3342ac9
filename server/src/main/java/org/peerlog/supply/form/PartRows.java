package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Takes each dossier straight from the walk, by the number that its part has among the {@link
 * Parts}.
 */
abstract class PartRows implements KeyedRows {
  private static final Row KIND = Row.of(Value.of(EvidenceQuery.DOSSIER));

  /** For a dossier that came as a whole row. Nothing is ever added to it. */
  static final IntArrayList NO_CALLS = new IntArrayList(0);

  final Parts parts;

  PartRows(Parts parts) {
    this.parts = parts;
  }

  @Override
  public final Row kind() {
    return KIND;
  }

  @Override
  public final RowSet keys() {
    return parts.all;
  }
}
