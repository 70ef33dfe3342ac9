package org.peerlog.supply.gate;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.Section;

/**
 * What a {@link GateCheck} knows of a load besides its rows.
 *
 * @param maySeeStoredValues false for a loader's token, which may write, but not read
 * @param sections an {@link org.peerlog.peer.store.load.Origin} names one by its place here
 */
public record LoadRequest(
    Peer peer,
    boolean maySeeStoredValues,
    MemoryAccount memory,
    Directory directory,
    LoadOptions options,
    List<Section> sections) {
  /**
   * The place of the first section that replaces rows of a relation; past the last if none does.
   */
  int firstToReplace(String relation) {
    int place = 0;
    for (Section section : sections) {
      if (section.relation().equals(relation) && section.mode() == Section.Mode.REPLACE) {
        break;
      }
      place++;
    }
    return place;
  }

  /** For a note on what a write leaves out of a relation. It names the file, if there is one. */
  @Nullable Origin firstSectionOf(String relation) {
    int place = firstToReplace(relation);
    return place < sections.size() ? new Origin(place, 0) : null;
  }

  /** Whether a row was given in place of stored ones. */
  boolean replaces(@Nullable Origin row) {
    return row != null && sections.get(row.section()).mode() == Section.Mode.REPLACE;
  }

  /**
   * A value as a message may show it. Every value that may be a stored one passes through here.
   *
   * @param ofItsRow null unless this request sent the value
   */
  Object quote(Object value, @Nullable Origin ofItsRow) {
    return ofItsRow != null || maySeeStoredValues ? value : "…";
  }

  boolean isMember(Value name) {
    return directory.peer(name) != null;
  }

  boolean isAnotherMember(Value name) {
    return !name.equals(self()) && isMember(name);
  }

  /** The name of the peer that is loaded. */
  public Value self() {
    return peer.name();
  }

  /** The names of all the consortium's peers. */
  public Set<Value> members() {
    return directory.peers().stream().map(Peer::name).collect(toSet());
  }

  public boolean isForced() {
    return options.isForced();
  }

  boolean skips(Check check) {
    return options.skipped().contains(check);
  }

  public boolean isDryRun() {
    return options.isDryRun();
  }

  public boolean allowsRemovals() {
    return options.allowsRemovals();
  }
}
