package org.peerlog.cli.monitor;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What one run has to tell. docs/monitor.md describes its fields.
 *
 * @param status {@code complete}, {@code incomplete}, or {@code failed} if there was no answer
 */
record Digest(
    String id,
    long number,
    String peer,
    String time,
    String status,
    String error,
    String record,
    long findings,
    long accepted,
    long expiring,
    int withinDays,
    List<Change> changes,
    List<Hidden> outOfSight,
    List<Absence> outOfReach,
    List<HeldUpProduct> heldUp,
    List<String> backInReach,
    Map<String, String> writtenAt) {
  enum Kind {
    NEW,
    CHANGED,
    EXPIRING,
    ACCEPTED,
    RESOLVED;

    @JsonValue
    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * @param was the former status, if that was another
   * @param formerReasons likewise
   * @param products the first few of those affected
   */
  record Change(
      Kind kind,
      String part,
      String maker,
      String status,
      String was,
      List<String> reasons,
      List<String> formerReasons,
      String expires,
      String note,
      int affected,
      List<String> products,
      List<String> addedProducts,
      List<String> removedProducts) {}

  /**
   * An open finding that the audit did not reach, and a part with unknown contents that may hide
   * it.
   */
  record Hidden(String part, String maker, String status, String behindPart, String behindMaker) {}

  /** A member that could not answer, in every run since a time. */
  record Absence(String peer, String reason, String since) {}
}
