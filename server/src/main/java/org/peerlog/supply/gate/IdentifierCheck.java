package org.peerlog.supply.gate;

import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.client.Check;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.store.entry.RowCheck;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.bills.Provenance;
import org.peerlog.supply.feed.Identifiers;

/** Refuses a new row with a name that is blank, padded, or damaged by a spreadsheet. */
final class IdentifierCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.NAMES;
  }

  @Override
  public List<String> tables() {
    return List.of();
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (write.changesRules() && !isNormal(write.after.rules()) && isNormal(write.before.rules())) {
      notes.problem(
          (Origin) null,
          "the rules write an accent as a separate character, so that name would match no fact;"
              + " save them in Unicode's form NFC");
    }
    Comparison staged = write.staged;
    for (String relation : staged.relations()) {
      if (relation.equals(Provenance.RELATION)) {
        continue; // Its names are judged where they are used.
      }
      List<Column> columns = RowCheck.of(write.after.rules(), relation).declaration().columns();
      // A coming line gives its assembly a finding, whatever its part and supplier are called.
      int judged = relation.equals(StandardTables.COMING_LINE) ? 1 : columns.size();
      int[] identifiers =
          IntStream.range(0, judged)
              .filter(
                  i ->
                      Identifiers.isIdentifier(relation, columns.get(i).name())
                          || StandardTables.isIdentifier(write.after.rules(), relation, i))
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
            String message = columns.get(i).name() + " " + problem + otherWay;
            if (relation.equals(StandardTables.BOM) && i > 0) {
              notes.unmatched(added.origin(), message); // An audit that reaches it does not pass.
            } else {
              notes.problem(added, message);
            }
          }
        }
      }
    }
  }

  private static boolean isNormal(Program rules) {
    return Identifiers.normalized(rules.source()).equals(rules.source());
  }
}
