package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.peerlog.client.Check;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.Section;
import org.peerlog.supply.feed.SectionOptions;
import org.peerlog.supply.gate.Coverage.Certificate;

/**
 * A row that a mapping leaves out of the register revokes nothing, though it may be meant to.
 *
 * <p>Invariant: such a row's part is covered only if another certificate of its own holds. The node
 * keeps the rows until the register is replaced, so that no later write brings other cover.
 */
final class LeftOutCertificateCheck implements GateCheck {
  private static final String KEPT = "left_out_certificate";
  private static final String COLUMNS = "[part: text, standard: text, expires: text]";
  private static final String ADVICE =
      "Read such rows as revocations, with a section for revoked that names the register"
          + " (docs/loading.md), or if they withdraw nothing, name their column in ignore too";

  @Override
  public Check name() {
    return Check.REVOCATIONS;
  }

  @Override
  public List<String> tables() {
    return List.of(CERTIFICATE, REVOKED, Coverage.CERTIFICATE_OF);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    boolean keeps = isKeptIn(write.before) && isKeptIn(write.after);
    if (keeps && write.before.hasRows(KEPT)) {
      if (write.request.sections().stream().anyMatch(LeftOutCertificateCheck::replacesRegister)) {
        forEachKept(write, row -> write.history.remove(KEPT, row));
      } else if (write.touched.isEveryPart()) {
        forEachKept(write, row -> checkKept(write, row, notes));
      } else {
        write.touched.forEachAdded(
            part ->
                write.before.forEach(KEPT, 0, part, kept -> checkKept(write, kept.row(), notes)));
      }
    }
    List<Section> sections = write.request.sections();
    for (int place = 0; place < sections.size(); place++) {
      for (Value[] row : leftOutOf(sections.get(place))) {
        if (isCovered(write, write.after, row, own -> write.staged.given(CERTIFICATE).finds(own))) {
          notes.problem(
              new Origin(place, 0),
              "the mapping leaves out the certificate of %s, but that part would still pass. %s"
                  .formatted(row[0], ADVICE));
        }
        if (keeps && SizeLimits.textBytes(row, row.length) <= SizeLimits.ROW_TEXT_BYTES) {
          write.history.add(KEPT, row);
        }
      }
    }
  }

  private static boolean isKeptIn(PeerState peer) {
    return FactRows.declaration(peer.rules(), KEPT) instanceof Declaration declared
        && declared.columns().toString().equals(COLUMNS);
  }

  private static boolean replacesRegister(Section section) {
    return section.relation().equals(CERTIFICATE)
        && section.mode() == Section.Mode.REPLACE
        && section.where().isEmpty();
  }

  private static void forEachKept(Proposal write, Consumer<Value[]> action) {
    for (RowCursor rows = write.before.all(KEPT); rows.next(); ) {
      action.accept(rows.row());
    }
  }

  private static List<Value[]> leftOutOf(Section section) {
    List<Value[]> rows = new ArrayList<>();
    for (String entry :
        section.options().getOrDefault(SectionOptions.LEFT_OUT, "").split("\t", -1)) {
      String[] fields = (entry + "\n\n").split("\n", -1);
      if (!fields[0].isEmpty()) {
        rows.add(new Value[] {Value.of(fields[0]), Value.of(fields[1]), Value.of(fields[2])});
      }
    }
    return rows;
  }

  /** To give the very certificate, as when a draft has been granted, takes the row back. */
  private static void checkKept(Proposal write, Value[] row, LoadNotes notes) {
    if (write.after.find(
            CERTIFICATE, 0, row[0], own -> own.origin() != null && isSame(row, own.row()))
        != null) {
      write.history.remove(KEPT, row);
    } else if (isCovered(write, write.after, row, _ -> true)
        && !isCovered(write, write.before, row, _ -> true)) {
      notes.problem(
          write.originOf(row[0], StandardTables.PART),
          "a mapping has left a certificate of %s out of the register, and this would let that part pass. %s, and sync the register"
              .formatted(write.quote(row[0]), ADVICE));
    }
  }

  /**
   * @param counts which rows of the register can speak for the part
   */
  private static boolean isCovered(
      Proposal write, PeerState peer, Value[] leftOut, Predicate<Value[]> counts) {
    List<Certificate> others = new ArrayList<>();
    peer.forEach(
        CERTIFICATE,
        0,
        leftOut[0],
        own -> {
          if (!isSame(leftOut, own.row()) && counts.test(own.row())) {
            others.add(Certificate.ofRegister(own.row()));
          }
        });
    if (others.stream()
        .anyMatch(own -> own.holdsOn(write.today) && peer.has(Coverage.ACCEPTED, own.standard()))) {
      return false;
    }
    var coverage = new Coverage(peer, leftOut[0]);
    return coverage.revocations.stream().noneMatch(each -> each.day().compareTo(write.today) > 0)
        && coverage.held.stream()
            .anyMatch(each -> each.lastsTo(write.today) && !others.contains(each));
  }

  /** As in a register that has a row for each state of a certificate. */
  private static boolean isSame(Value[] leftOut, Value[] registered) {
    return registered[2].toString().equals(leftOut[2].toString())
        && Certificate.ofRegister(registered).mayBeTo(leftOut[1]);
  }
}
