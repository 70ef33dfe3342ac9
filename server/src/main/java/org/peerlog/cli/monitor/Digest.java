package org.peerlog.cli.monitor;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
    List<String> otherRecords,
    long findings,
    long accepted,
    long expiring,
    int withinDays,
    List<Change> changes,
    List<Hidden> outOfSight,
    List<Absence> outOfReach,
    List<NotAsked> notAsked,
    List<Untraced> notTraced,
    List<DeclaredValue> values,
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
      List<String> removedProducts) {
    private static final int MOST_PRODUCTS = 20;

    static Change of(Kind kind, FindingRow row, @Nullable FindingRow old) {
      List<String> uses = row.products();
      List<String> ended = old == null ? List.of() : old.notIn(row);
      return new Change(
          kind,
          row.part(),
          row.maker(),
          row.status(),
          old == null || old.status().equals(row.status()) ? "" : old.status(),
          row.reasons(),
          old == null || old.reasons().equals(row.reasons()) ? List.of() : old.reasons(),
          row.expires(),
          row.note(),
          uses.size(),
          uses.size() > MOST_PRODUCTS ? uses.subList(0, MOST_PRODUCTS) : uses,
          old == null ? List.of() : row.notIn(old),
          row.isNotice() && !ended.isEmpty() ? LotUses.freed(ended, uses) : ended);
    }
  }

  /**
   * An open finding that the run did not reach, and a part with unknown contents that may hide it.
   */
  record Hidden(
      String part,
      String maker,
      String status,
      List<String> reasons,
      String note,
      String behindPart,
      String behindMaker) {
    static Hidden of(FindingRow row, FindingRow behind) {
      return new Hidden(
          row.part(),
          row.maker(),
          row.status(),
          row.reasons(),
          row.note(),
          behind.part(),
          behind.maker());
    }
  }

  /** A question of this run's that has no answer, so that what it would show is as last known. */
  record NotAsked(String question, String why) {}

  /** A maker's parts in which a recall can't see all lots or notices, and the first of them. */
  record Untraced(String maker, String why, long parts, String firstPart) {
    static Untraced of(List<FindingRow> rows) {
      FindingRow first = Collections.min(rows, Comparator.comparing(FindingRow::part));
      return new Untraced(first.maker(), first.gap(), rows.size(), first.part());
    }
  }

  /**
   * @param isNew false for those that the topic's last screen had, and for all of its first
   */
  record DeclaredValue(
      String topic, String value, long parts, @JsonProperty("new") boolean isNew) {}

  /** A member that could not answer, in every run since a time. */
  record Absence(String peer, String reason, String since) {}
}
