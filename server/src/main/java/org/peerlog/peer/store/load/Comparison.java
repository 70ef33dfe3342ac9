package org.peerlog.peer.store.load;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.store.entry.RowCheck;

/** What a load would do to one version. Its cursors last until its {@link Staging} is closed. */
public final class Comparison {
  /** The entry is encoded a few times on its way to the log and the link. */
  private static final int COPIES_OF_AN_ENTRY = 4;

  /**
   * @param rows how many the relation's sections had
   * @param dropped the removed rows that no section named, and that were only left out
   * @param stored how many rows it had before; known only if a section replaces some
   * @param isWhole if not, {@code stored} is too few, but still over ten times those dropped
   */
  public record Counts(
      long rows, long added, long removed, long dropped, OptionalLong stored, boolean isWhole) {}

  private final Staging staging;
  private final SortSpace space;
  private final RecordingSnapshot before;
  private final Map<String, RelationDifference> differences = new LinkedHashMap<>();

  Comparison(Staging staging, RecordingSnapshot before, LongConsumer onProgress) {
    this.staging = staging;
    this.space = staging.space();
    this.before = before;
    long rowsDone = 0;
    for (String name : staging.relations()) {
      StagedRelation staged = staging.relation(name);
      staged.shape.requireSameColumns(before.program());
      long earlier = rowsDone;
      LongConsumer report = rows -> onProgress.accept(earlier + rows);
      RelationDifference difference = staged.difference;
      if (difference == null
          || !(difference.before.equals(before)
              || (difference.before.equals(before.earlier()) && before.adopt(Set.of(name))))) {
        difference = new RelationDifference(staged, before, space, report);
        staged.difference = difference;
      }
      differences.put(name, difference);
      rowsDone += staged.rows;
    }
  }

  public Snapshot before() {
    return before;
  }

  /** Those that the load has a section for. */
  public Set<String> relations() {
    return Collections.unmodifiableSet(differences.keySet());
  }

  public Counts counts(String relation) {
    RelationDifference difference = requireNonNull(differences.get(relation), relation);
    StagedRelation staged = staging.relation(relation);
    return new Counts(
        staged.rows,
        difference.added.count(),
        difference.removed.count(),
        difference.dropped,
        staged.replacesAny() ? OptionalLong.of(difference.stored) : OptionalLong.empty(),
        difference.isCountWhole);
  }

  /** The rows that the load says are to hold, with any repeats; none if it has no such section. */
  public RowCursor given(String relation) {
    return differences.containsKey(relation) ? staging.given(relation) : RowCursor.empty();
  }

  /** The rows that were not stored before, each once, with its first origin. */
  public RowCursor added(String relation) {
    return rowsOf(relation, difference -> difference.added);
  }

  public RowCursor removed(String relation) {
    return rowsOf(relation, difference -> difference.removed);
  }

  /** Any stored relation, whole, as the load would leave it. Only added rows have origins. */
  public RowCursor after(String relation) {
    return snapshotAfter(before.program()).all(relation);
  }

  /** The peer as it is, with the same ways to read it as {@link #snapshotAfter} has. */
  public StagedSnapshot snapshotBefore() {
    return new StagedSnapshot(before.program(), before, Map.of(), space);
  }

  /** The peer as the load would leave it, under these rules. */
  public StagedSnapshot snapshotAfter(Program rules) {
    return new StagedSnapshot(rules, before, differences, space);
  }

  /** Whether it adds or removes any row of that relation. */
  public boolean changes(String relation) {
    return differences.get(relation) instanceof RelationDifference difference
        && difference.added.count() + difference.removed.count() > 0;
  }

  public RowSorter newSorter() {
    return staging.newSorter();
  }

  private RowCursor rowsOf(String relation, Function<RelationDifference, Run> half) {
    return differences.get(relation) instanceof RelationDifference difference
        ? new RowCursor(
            half.apply(difference).read(space::pause), staging.relation(relation).width())
        : RowCursor.empty();
  }

  /** All that has been read so far, by anyone, through {@link #before}. */
  public Write.Basis basis() {
    return before.basis(relations());
  }

  /**
   * The same rows against a later version, with no new comparison. Null if that would not hold.
   *
   * @param read the relations from which the rows were worked out
   * @param written some that have been written since this one's version
   */
  public @Nullable Comparison movedTo(Snapshot later, Set<String> read, Set<String> written) {
    RecordingSnapshot next = before.followedBy(later, written);
    return next.adopt(read) ? new Comparison(staging, next, _ -> {}) : null;
  }

  /** Whether it came from {@link #movedTo}. */
  public boolean followsAnother() {
    return before.earlier() != null;
  }

  /**
   * If true, work that read only these relations before {@link #movedTo} need not be repeated. The
   * write is then conditional on them as they were.
   */
  public boolean adoptEarlierReads(Set<String> relations) {
    return before.adopt(relations);
  }

  /** The stored relations that some work reads. */
  public Set<String> readsOf(Runnable work) {
    return before.readsOf(work);
  }

  /** For work that uses what was read before. */
  public void noteReads(Set<String> relations) {
    relations.forEach(before::noteRead);
  }

  /**
   * The write that makes these changes. It can be saved once.
   *
   * @param onProgress hears, on any thread, how many of the changed rows have gone to the store
   */
  public Write.Difference toWrite(OptionalLong ifVersion, LongConsumer onProgress) {
    Map<String, Declaration> readAs = new LinkedHashMap<>();
    var parts = new PartEncoder(space.limits().partBytes(), onProgress);
    differences.forEach(
        (name, difference) -> {
          RowCheck shape = RowCheck.of(before.program(), name);
          readAs.put(name, shape.declaration());
          parts.add(shape, /* added= */ false, difference.removed);
          parts.add(shape, /* added= */ true, difference.added);
        });
    boolean isLarge = parts.bytesToSave() > space.limits().entryBytes();
    // As much again is for the log, or for undoing parts.
    space.file().requireRoom(2 * parts.indexBytes());
    // The bytes of some rows are at most an eighth of what it takes to save them.
    long heldBytes = (isLarge ? space.limits().partBytes() : parts.bytesToSave()) / 8;
    space.holdForWrite(COPIES_OF_AN_ENTRY * heldBytes);
    return new Write.Difference(
        basis(),
        readAs,
        ifVersion,
        isLarge ? new Change.Parts().encode() : parts.take(Long.MAX_VALUE),
        isLarge ? parts : Collections.emptyIterator());
  }
}
