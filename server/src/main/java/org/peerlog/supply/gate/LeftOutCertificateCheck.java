package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.REVOKED;
import static org.peerlog.supply.gate.StandardTables.SITE_CERTIFICATE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.NearPrefixes;
import org.peerlog.supply.feed.SectionOptions;
import org.peerlog.supply.feed.Spelling;
import org.peerlog.supply.gate.Coverage.Certificate;
import org.peerlog.supply.rules.StandardRelease;

/**
 * A row that a mapping leaves out of the register revokes nothing, though it may be meant to.
 *
 * <p>Invariant: such a row's part is covered only if another certificate of its own holds. The node
 * keeps the rows until the register is replaced, so that no later write brings other cover. A
 * part's number counts in any spelling, and with a slip if the row is called withdrawn, as no draft
 * is. A site certificate or a waiver that is left out may not stay because it was stored earlier.
 */
final class LeftOutCertificateCheck implements GateCheck {
  private static final String KEPT = "left_out_certificate";
  private static final String COLUMNS = "[part: text, standard: text, expires: text]";
  private static final String ADVICE =
      "Read such rows as revocations, with a section for revoked that names the register"
          + " (docs/loading.md), or if they withdraw nothing, list their value in not_withdrawn";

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
        List<Value[]> kept = new ArrayList<>();
        forEachKept(write, kept::add);
        kept.forEach(row -> checkKept(write, row, notes));
        forEachRespelt(
            write, kept, write.touched::searchKnown, row -> checkKept(write, row, notes));
      } else {
        write.touched.forEachAdded(
            part ->
                write.before.forEach(KEPT, 0, part, kept -> checkKept(write, kept.row(), notes)));
        if (write.staged.changes(StandardTables.PART) && write.after.hasRows(SITE_CERTIFICATE)) {
          forEachRespelt(
              write,
              keptNearAdded(write),
              (_, action) -> write.touched.forEachAdded(action),
              row -> checkKept(write, row, notes));
        }
      }
    }
    List<Section> sections = write.request.sections();
    for (int place = 0; place < sections.size(); place++) {
      var file = new Origin(place, 0);
      String relation = sections.get(place).relation();
      List<Value[]> rows = leftOutOf(sections.get(place), _ -> true);
      if (!relation.equals(CERTIFICATE)) {
        rows.forEach(row -> checkNotStored(write, relation, row, file, notes));
        continue;
      }
      forEachRespelt(
          write, rows, write.touched::searchKnown, row -> checkNew(write, row, file, notes));
      List<Value[]> meant = new ArrayList<>(rows);
      forEachNear(
          write,
          LookAlikes.bySlips(write.staged),
          leftOutOf(sections.get(place), SectionOptions.SURELY_WITHDRAWN::equals).stream()
              .filter(row -> !write.after.isInUse(row[0]))
              .toList(),
          write.touched::searchKnown,
          (one, other) ->
              Spelling.isOneSlipApart(one, other) || Spelling.isOneSwapApart(one, other),
          meant::add);
      for (Value[] row : meant) {
        checkNew(write, row, file, notes);
        if (keeps && SizeLimits.textBytes(row, row.length) <= SizeLimits.ROW_TEXT_BYTES) {
          write.history.add(KEPT, row);
        }
      }
      if (!keeps && !rows.isEmpty()) {
        notes.warnOnce(
            "your rules can't keep the certificates that the mapping leaves out, so a later write"
                + " that covers their parts is not checked; run `peerlog rules upgrade`");
      }
    }
  }

  private static List<Value[]> keptNearAdded(Proposal write) {
    var added = new NearPrefixes();
    write.touched.forEachAdded(part -> added.addSpellings(part.toString()));
    Set<Value> names = new HashSet<>();
    write.before.names(KEPT, 0).search(added::mayBegin, names::add);
    List<Value[]> rows = new ArrayList<>();
    names.forEach(name -> write.before.forEach(KEPT, 0, name, kept -> rows.add(kept.row())));
    return rows;
  }

  private static void checkNew(Proposal write, Value[] row, Origin file, LoadNotes notes) {
    if (isCovered(write, write.after, row, own -> write.staged.given(CERTIFICATE).finds(own))) {
      notes.problem(
          file,
          "the mapping leaves out the certificate of %s, but that part would still pass. %s"
              .formatted(row[0], ADVICE));
    }
  }

  /**
   * Gives each row whose part is not listed, with each of those parts that is spelt much like it.
   */
  private static void forEachRespelt(
      Proposal write, List<Value[]> rows, LookAlikes.Names parts, Consumer<Value[]> action) {
    if (!rows.isEmpty()) {
      forEachNear(
          write,
          LookAlikes.bySkeleton(write.staged),
          rows,
          parts,
          (one, other) -> !one.equals(other) && TouchedParts.mayBeOne(one, other),
          action);
    }
  }

  private static void forEachNear(
      Proposal write,
      LookAlikes names,
      List<Value[]> rows,
      LookAlikes.Names parts,
      BiPredicate<String, String> areNear,
      Consumer<Value[]> action) {
    Map<Value, List<Value[]>> unlisted =
        rows.stream()
            .filter(row -> !write.after.has(StandardTables.PART, row[0]))
            .collect(Collectors.groupingBy(row -> row[0]));
    if (unlisted.isEmpty()) {
      return;
    }
    unlisted.keySet().forEach(name -> names.add(name, null));
    names.offer(parts);
    RowSorter pairs = names.pairs(areNear);
    for (var each = new KeyGroups(pairs.sorted(), 2); each.hasNext(); ) {
      Value[] pair = each.takeFirst().row();
      for (Value[] row : unlisted.getOrDefault(pair[0], List.of())) {
        action.accept(new Value[] {pair[1], row[1], row[2]});
      }
    }
  }

  /** A load removes nothing, so the site certificate or the waiver would go on counting. */
  private static void checkNotStored(
      Proposal write, String relation, Value[] leftOut, Origin file, LoadNotes notes) {
    int lastDay = relation.equals(SITE_CERTIFICATE) ? 5 : 4;
    Predicate<StagedRow> stays =
        stored ->
            stored.row().length > lastDay
                && stored.row()[lastDay].compareTo(write.today) >= 0
                && (relation.equals(SITE_CERTIFICATE)
                    ? Spelling.mayBeOneStandard(stored.row()[1].toString(), leftOut[1].toString())
                    : stored.row()[1].equals(leftOut[1]))
                && !write.staged.given(relation).finds(stored.row());
    if (write.after.find(relation, 0, leftOut[0], stays) != null) {
      notes.problem(
          file,
          ("the mapping leaves out the %s of %s, %s, but a stored one would go on counting. Send"
                  + " the whole table with sync, or if such rows withdraw nothing, list their value"
                  + " in not_withdrawn")
              .formatted(relation.replace('_', ' '), leftOut[0], leftOut[1]));
    }
  }

  private static boolean isKeptIn(PeerState peer) {
    return StandardRelease.declares(peer.rules(), KEPT, COLUMNS);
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

  /**
   * @param hasMark tests an entry's fourth line
   */
  private static List<Value[]> leftOutOf(Section section, Predicate<String> hasMark) {
    List<Value[]> rows = new ArrayList<>();
    for (String entry :
        section.options().getOrDefault(SectionOptions.LEFT_OUT, "").split("\t", -1)) {
      String[] fields = (entry + "\n\n\n").split("\n", -1);
      if (!fields[0].isEmpty() && hasMark.test(fields[3])) {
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
