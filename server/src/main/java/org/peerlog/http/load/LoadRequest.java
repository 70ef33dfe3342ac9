package org.peerlog.http.load;

import java.util.List;
import org.peerlog.directory.Directory;
import org.peerlog.http.exchange.Call;
import org.peerlog.store.load.Section;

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

  public boolean isForced() {
    return options.isForced();
  }

  public boolean isDryRun() {
    return options.isDryRun();
  }

  public boolean allowsRemovals() {
    return options.allowsRemovals();
  }
}
