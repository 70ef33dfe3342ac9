package org.peerlog.supply.gate;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.Section;
import org.peerlog.supply.feed.FileEnd;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Unless removals are allowed, refuses a file that ends with no line break, if its last row takes
 * the place of a stored one that only goes on in one field. No count of rows shows such a cut.
 */
final class CutFieldCheck implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of();
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    List<Section> sections = write.request.sections();
    for (int place = 0; place < sections.size() && !write.request.allowsRemovals(); place++) {
      Section section = sections.get(place);
      if (FileEnd.in(section.options()) instanceof FileEnd end
          && end.lacksLineEnd()
          && !end.rows().isEmpty()
          && isCut(write, section, end.rows().getLast())) {
        notes.needs("allow_removals");
        notes.problem(
            new Origin(place, 0),
            ("it ends with no line break, and its last row, (%s), is just the start of a stored"
                    + " one; the file may have been cut short. If it is whole, end its last line")
                .formatted(String.join(", ", end.rows().getLast())));
      }
    }
  }

  private static boolean isCut(Proposal write, Section section, List<String> last) {
    boolean isSummed =
        section.relation().equals(StandardTables.BOM)
            && SectionOptions.SUM.equals(section.options().get(SectionOptions.REPEATED));
    int quantity = StandardTables.quantityColumn(write.after.rules());
    int known = isSummed && quantity > 0 ? Math.min(quantity, last.size()) : last.size();
    var added =
        write.after.find(
            section.relation(),
            0,
            Value.of(last.getFirst()),
            each ->
                each.origin() != null
                    && each.row().length == last.size()
                    && FileEnd.fieldsOf(Arrays.copyOf(each.row(), known))
                        .equals(last.subList(0, known)));
    for (RowCursor removed = write.staged.removed(section.relation());
        added != null && removed.next(); ) {
      Value[] stored = removed.row();
      Value[] given = added.row();
      int[] changed =
          IntStream.range(0, stored.length).filter(i -> !stored[i].equals(given[i])).toArray();
      if (changed.length == 1 && isStartOf(given[changed[0]], stored[changed[0]], isSummed)) {
        return true;
      }
    }
    return false;
  }

  /** A number may have been written in any style, and for any power of ten. */
  private static boolean isStartOf(Value given, Value stored, boolean isSummed) {
    if (given instanceof Numeric less && stored instanceof Numeric more) {
      return less.toBigDecimal().compareTo(more.toBigDecimal()) < 0
          && (isSummed || digitsOf(more.toBigDecimal()).startsWith(digitsOf(less.toBigDecimal())));
    }
    return given instanceof Text && stored.toString().startsWith(given.toString());
  }

  private static String digitsOf(BigDecimal number) {
    return number.signum() == 0 ? "" : number.stripTrailingZeros().unscaledValue().toString();
  }
}
