package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.bills.Provenance;
import org.peerlog.supply.feed.FileEnd;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Unless removals are allowed, refuses a file of bills that lacks the line with which the last one
 * ended, and has no new line in its place. A true deletion is seldom at the very end, and a cut
 * always is, whatever else changes that night. The node keeps each {@link FileEnd} with the {@link
 * Provenance}.
 */
final class LostTailCheck implements GateCheck {
  private static final int KEY = 3;
  private static final Value NONE = Value.of("");

  private record Upload(FileEnd end, Origin origin, boolean isSummed) {
    @Nullable List<String> lastLine() {
      return end.rows().isEmpty() ? null : end.rows().getLast().subList(0, KEY);
    }
  }

  @Override
  public List<String> tables() {
    return List.of(BOM, PART, PRODUCT);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    Map<String, Upload> files = filesOf(write.request);
    if (!Provenance.isDeclaredIn(write.after.rules())
        || (files.isEmpty() && (!write.staged.removed(BOM).next() || write.after.hasRows(BOM)))) {
      return;
    }
    Set<List<Value>> ends = new LinkedHashSet<>();
    files.forEach(
        (name, file) -> file.end.rows().forEach(row -> ends.add(entryOf(name, file.end, row))));
    List<Value[]> stored = new ArrayList<>();
    write.after.forEach(Provenance.RELATION, 0, NONE, each -> stored.add(each.row()));
    boolean isRefused = write.request.allowsRemovals() || files.isEmpty() || notes.needs() != null;
    for (Value[] entry : stored) {
      if (!ends.remove(List.of(entry))) {
        write.history.remove(Provenance.RELATION, entry);
        isRefused = isRefused || refuseIfLost(write, entry[2].toString(), files, notes);
      }
    }
    ends.stream()
        .map(entry -> entry.toArray(Value[]::new))
        .filter(entry -> SizeLimits.textBytes(entry, entry.length) <= SizeLimits.ROW_TEXT_BYTES)
        .forEach(entry -> write.history.add(Provenance.RELATION, entry));
  }

  /** By their names, without folders. */
  private static Map<String, Upload> filesOf(LoadRequest request) {
    Map<String, Upload> files = new LinkedHashMap<>();
    for (int place = 0; place < request.sections().size(); place++) {
      Section section = request.sections().get(place);
      if (section.relation().equals(BOM)
          && section.mode() == Section.Mode.REPLACE
          && FileEnd.in(section.options()) instanceof FileEnd end
          && end.rows().stream().allMatch(row -> row.size() > KEY)) {
        String name =
            section.source().substring(section.source().lastIndexOf('/') + 1).replace('\t', ' ');
        boolean isSummed =
            SectionOptions.SUM.equals(section.options().get(SectionOptions.REPEATED));
        files.put(
            files.containsKey(name) ? name + files.size() : name,
            new Upload(end, new Origin(place, 0), isSummed));
      }
    }
    return files;
  }

  private static List<Value> entryOf(String file, FileEnd end, List<String> line) {
    String statement =
        Provenance.ENDS_A_FILE
            + "%s\t%s\t%d\t%s"
                .formatted(file, end.start(), end.count(), String.join("\t", line.subList(0, KEY)));
    return List.of(NONE, NONE, Value.of(statement), Value.of(0), NONE);
  }

  /**
   * An export may have its day in its name, so any of tonight's files may follow one that is gone.
   */
  private static boolean refuseIfLost(
      Proposal write, String statement, Map<String, Upload> files, LoadNotes notes) {
    String[] words = statement.replace(Provenance.ENDS_A_FILE, "").split("\t", -1);
    if (words.length != KEY + 3) {
      return false;
    }
    List<String> line = Arrays.asList(words).subList(3, words.length);
    Collection<Upload> heirs =
        files.get(words[0]) instanceof Upload same ? List.of(same) : files.values();
    for (Upload file : heirs) {
      if (!file.end.isVouchedFor()
          && (heirs.size() == 1 || file.end.start().isEmpty() || file.end.start().equals(words[1]))
          && heirs.stream().noneMatch(each -> line.equals(each.lastLine()))
          && isLost(write, line, file.isSummed)
          && mayBeCut(write, file, line, FileEnd.countIn(words[2]))) {
        notes.needs("allow_removals");
        notes.problem(
            file.origin,
            ("it lacks the line with which the last file ended, of %s in %s, and has none in its"
                    + " place; it may have been cut short. A manifest or a closing line would vouch"
                    + " for it (docs/loading.md)")
                .formatted(write.quote(line.get(1)), write.quote(line.get(0))));
        return true;
      }
    }
    return false;
  }

  /** Not if its assembly has left the lists too. */
  private static boolean isLost(Proposal write, List<String> line, boolean isSummed) {
    Value assembly = Value.of(line.getFirst());
    StagedRow was = find(write.before, line);
    StagedRow now = find(write.after, line);
    if (was == null
        || (now != null && !(isSummed && now.row()[KEY].compareTo(was.row()[KEY]) < 0))) {
      return false;
    }
    boolean isRetired =
        (write.before.has(PART, assembly) || write.before.has(PRODUCT, assembly))
            && !write.after.has(PART, assembly)
            && !write.after.isInUse(assembly);
    return !isRetired;
  }

  /**
   * Not if it has all the last file's rows, of which the mapping now leaves one out. Nor if it is a
   * revision that ends with a new line, or whose assembly still has the lost line's part.
   */
  private static boolean mayBeCut(Proposal write, Upload file, List<String> lost, long lastCount) {
    if (file.lastLine() instanceof List<String> last && isNew(write, last)) {
      return false;
    }
    long growth = file.end.count() - lastCount;
    long newLines = countNewLines(write, file, Math.max(0, growth) + 1);
    return growth < newLines && (newLines == 0 || !isStillInside(write, lost));
  }

  private static long countNewLines(Proposal write, Upload file, long most) {
    List<Section> sections = write.request.sections();
    String source = sections.get(file.origin.section()).source();
    long count = 0;
    for (RowCursor added = write.staged.added(BOM); count < most && added.next(); ) {
      if (added.origin() instanceof Origin origin
          && sections.get(origin.section()).source().equals(source)
          && isNew(write, FileEnd.fieldsOf(added.row()))) {
        count++;
      }
    }
    return count;
  }

  private static boolean isNew(Proposal write, List<String> line) {
    return find(write.before, line) == null;
  }

  /** Whether a sub-assembly of the line's assembly has its part, from the same supplier. */
  private static boolean isStillInside(Proposal write, List<String> line) {
    Value supplier = Value.of(line.get(2));
    Value self = write.request.self();
    return write.after.has(
        BOM,
        1,
        Value.of(line.get(1)),
        use ->
            use[2].equals(supplier)
                && find(write.after, List.of(line.getFirst(), use[0].toString(), self.toString()))
                    != null);
  }

  private static @Nullable StagedRow find(PeerState peer, List<String> line) {
    Value[] key = line.stream().limit(KEY).map(Value::of).toArray(Value[]::new);
    return peer.find(BOM, List.of(0, 1, 2), key, _ -> true);
  }
}
