package org.peerlog.http.load;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import org.peerlog.client.Check;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.http.exchange.Call;
import org.peerlog.store.load.Section;
import org.peerlog.value.Value;

/**
 * What a {@link LoadCheck} knows of a load besides its rows.
 *
 * @param sections an {@link org.peerlog.store.load.Origin} names one by its place here
 */
public record LoadRequest(
    Call call, Directory directory, LoadOptions options, List<Section> sections) {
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

  /** The name of the peer that is loaded. */
  public Value self() {
    return call.peer().name();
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
