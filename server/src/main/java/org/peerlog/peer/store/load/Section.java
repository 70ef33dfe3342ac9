package org.peerlog.peer.store.load;

import java.util.Map;
import org.peerlog.datalog.value.Value;

/**
 * What a load does with some of its rows.
 *
 * @param where by column. Only the stored rows with these values are replaced
 * @param source what messages call the rows' file; it may be empty
 * @param options for the load's checks
 */
public record Section(
    String relation,
    Mode mode,
    Map<String, Value> where,
    String source,
    Map<String, String> options) {
  public enum Mode {
    ADD,
    REMOVE,
    /** Adds its rows, and removes the stored ones that no section adds. */
    REPLACE
  }

  public Section(String relation, Mode mode) {
    this(relation, mode, Map.of(), "", Map.of());
  }
}
