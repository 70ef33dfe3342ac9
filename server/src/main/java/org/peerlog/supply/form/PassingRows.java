package org.peerlog.supply.form;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Writes the row of a part that passes by copying that of an earlier part, which was judged in
 * full. Most parts pass, in one of a few ways. See {@link Judgement#likeness}.
 */
final class PassingRows {
  /** A maker may invent any number of likenesses, so only the latest in each place is kept. */
  private static final int PLACES = 64;

  private final Judgement judgement;
  private final int expiresColumn;
  private final MemoryAccount memory;
  private final @Nullable Model[] models = new Model[PLACES];
  private final Row view = new Row();

  /** The columns between the maker and the certificate's last day, and those after it. */
  private record Model(int likeness, Row before, Row after) {
    int bytes() {
      return before.length() + after.length();
    }
  }

  /** Rows begin with the part and its maker, and show the last day in that column. */
  PassingRows(Judgement judgement, int expiresColumn, MemoryAccount memory) {
    this.judgement = judgement;
    this.expiresColumn = expiresColumn;
    this.memory = memory;
  }

  /** Takes the row of a part that has passed. */
  void remember(int part, Value[] values) {
    int likeness = judgement.likeness(part);
    if (likeness >= 0) {
      Row row = Row.of(values);
      var model =
          new Model(
              likeness,
              row.columns(2, expiresColumn - 2).copy(),
              row.dropFirst(expiresColumn + 1).copy());
      memory.resize(
          models[likeness % PLACES] instanceof Model old ? old.bytes() : 0, model.bytes());
      models[likeness % PLACES] = model;
    }
  }

  /** Returns false, having written nothing, unless a part like this one has passed. */
  boolean write(int part, ByteWriter out) {
    int likeness = judgement.likeness(part);
    if (likeness < 0
        || !(models[likeness % PLACES] instanceof Model model)
        || model.likeness != likeness) {
      return false;
    }
    int start = out.beginRow();
    out.putRaw(judgement.parts().row(part, view)).putRaw(model.before);
    out.putDate(judgement.lastDayOfOnlyCertificate(part)).putRaw(model.after).endRow(start);
    return true;
  }
}
