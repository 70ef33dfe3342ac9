package org.peerlog.http.load;

import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.client.Check;
import org.peerlog.feed.Identifiers;
import org.peerlog.language.ast.Declaration.Column;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.RowCursor;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/** Refuses a new row with a name that is blank, padded, or damaged by a spreadsheet. */
final class IdentifierCheck implements LoadCheck {
  @Override
  public Check name() {
    return Check.NAMES;
  }

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    var tables = new StandardTables(staged.before());
    if (request.skips(name()) || !tables.areRowsChecked(request)) {
      return;
    }
    for (String relation : staged.relations()) {
      List<Column> columns = tables.columns(relation);
      int[] identifiers =
          IntStream.range(0, columns.size())
              .filter(i -> Identifiers.isIdentifier(relation, columns.get(i).name()))
              .toArray();
      for (RowCursor added = staged.added(relation); identifiers.length > 0 && added.next(); ) {
        Value[] row = added.row();
        for (int i : identifiers) {
          if (row[i] instanceof Text name && Identifiers.problem(name) instanceof String problem) {
            String trimmed = name.toString().strip();
            String otherWay =
                Identifiers.problem(trimmed) == null
                    ? ", or say trim = true in the mapping file"
                    : "";
            notes.problem(added, columns.get(i).name() + " " + problem + otherWay);
          }
        }
      }
    }
  }
}
