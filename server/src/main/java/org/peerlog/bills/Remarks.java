package org.peerlog.bills;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.peerlog.client.Check;

/**
 * What an import has to tell its user. Each remark is about some names, and is left out if none.
 */
public final class Remarks {
  private static final int MOST_NAMES = 50;

  private final List<String> notes = new ArrayList<>();
  private final List<String> objections = new ArrayList<>();
  private final Set<Check> failed = EnumSet.noneOf(Check.class);
  private final boolean isForced;
  private final Set<Check> skipped;
  private boolean needsForce;

  public Remarks(boolean isForced, Set<Check> skipped) {
    this.isForced = isForced;
    this.skipped = skipped;
  }

  /**
   * @param template has one {@code %s}, for the names
   */
  public void note(String template, Collection<?> names) {
    if (!names.isEmpty()) {
      notes.add(template.formatted(list(names)));
    }
  }

  /** As {@link #note}, for what overrules another source or product, and so needs force. */
  public void object(String template, Collection<?> names) {
    if (!names.isEmpty()) {
      objections.add(template.formatted(list(names)));
      needsForce = !isForced;
    }
  }

  /** As {@link #note}, for what refuses the import unless that check is skipped. */
  public void object(Check check, String template, Collection<?> names) {
    if (!names.isEmpty()) {
      objections.add(template.formatted(list(names)));
      if (!skipped.contains(check)) {
        failed.add(check);
      }
    }
  }

  /** The options without which the objections refuse the import. Empty if they do not. */
  public String missingOptions() {
    return ((needsForce ? "--force " : "")
            + (failed.isEmpty() ? "" : "--skip-check " + Check.join(failed)))
        .strip();
  }

  public List<String> notes() {
    return notes;
  }

  public List<String> objections() {
    return objections;
  }

  static String list(Collection<?> names) {
    return names.stream()
            .limit(MOST_NAMES)
            .map(name -> name.toString().replace("\n", "\\n").replace("\r", "\\r"))
            .collect(joining(", "))
        + (names.size() > MOST_NAMES ? " and %d more".formatted(names.size() - MOST_NAMES) : "");
  }
}
