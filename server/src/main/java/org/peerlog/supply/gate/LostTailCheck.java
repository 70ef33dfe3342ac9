package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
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

  /** A line with which an earlier file ended. See {@link FileEnd} for the start and the mark. */
  private record LastLine(String file, String start, String mark, List<String> line) {
    static @Nullable LastLine in(Value[] entry) {
      List<String> words =
          List.of(entry[2].toString().replace(Provenance.ENDS_A_FILE, "").split("\t", -1));
      return words.size() == KEY + 3
          ? new LastLine(words.get(0), words.get(1), words.get(2), words.subList(3, words.size()))
          : null;
    }

    boolean isReachedBy(Upload upload) {
      return line.equals(upload.lastLine()) || upload.end.endsByLeavingOut(mark);
    }

    boolean isLike(Upload upload) {
      return start.equals(upload.end.start()) || isReachedBy(upload);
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
    List<LastLine> earlier =
        stored.stream().flatMap(entry -> Stream.ofNullable(LastLine.in(entry))).toList();
    boolean isRefused = write.request.allowsRemovals() || files.isEmpty() || notes.needs() != null;
    for (Value[] entry : stored) {
      if (!ends.remove(List.of(entry))) {
        write.history.remove(Provenance.RELATION, entry);
        isRefused =
            isRefused
                || (LastLine.in(entry) instanceof LastLine last
                    && refuseIfLost(write, last, heirsOf(last, earlier, files), notes));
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
            + "%s\t%s\t%s\t%s"
                .formatted(
                    file, end.start(), end.lastMark(), String.join("\t", line.subList(0, KEY)));
    return List.of(NONE, NONE, Value.of(statement), Value.of(0), NONE);
  }

  /**
   * An export may have its day in its name. So a file that is gone is followed by any that begins
   * or ends alike, or else by any that follows no other.
   */
  private static List<Upload> heirsOf(
      LastLine last, List<LastLine> earlier, Map<String, Upload> files) {
    if (files.get(last.file) instanceof Upload same) {
      return List.of(same);
    }
    List<Upload> alike =
        files.values().stream().filter(file -> files.size() == 1 || last.isLike(file)).toList();
    return !alike.isEmpty()
        ? alike
        : files.entrySet().stream()
            .filter(
                file ->
                    earlier.stream()
                        .noneMatch(
                            other ->
                                other.file.equals(file.getKey()) || other.isLike(file.getValue())))
            .map(Map.Entry::getValue)
            .toList();
  }

  private static boolean refuseIfLost(
      Proposal write, LastLine last, List<Upload> heirs, LoadNotes notes) {
    List<String> line = last.line;
    if (heirs.stream().anyMatch(last::isReachedBy)) {
      return false;
    }
    for (Upload file : heirs) {
      if (!file.end.isVouchedFor()
          && isLost(write, line, file.isSummed)
          && mayBeCut(write, file, line)) {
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
   * Not if it is a revision that ends with a new line or inside one, or whose assembly still has
   * the lost line's part.
   */
  private static boolean mayBeCut(Proposal write, Upload file, List<String> lost) {
    return file.end.rows().stream().noneMatch(row -> isNew(write, row))
        && !(isStillInside(write, lost) && hasANewLine(write, file));
  }

  private static boolean hasANewLine(Proposal write, Upload file) {
    List<Section> sections = write.request.sections();
    String source = sections.get(file.origin.section()).source();
    for (RowCursor added = write.staged.added(BOM); added.next(); ) {
      if (added.origin() instanceof Origin origin
          && sections.get(origin.section()).source().equals(source)
          && isNew(write, FileEnd.fieldsOf(added.row()))) {
        return true;
      }
    }
    return false;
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
