package org.peerlog.bills;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * What an import has to tell its user. Each remark is about some names, and is left out if none.
 */
public final class Remarks {
  private static final int MOST_NAMES = 50;

  private final List<String> notes = new ArrayList<>();
  private final List<String> objections = new ArrayList<>();

  /**
   * @param template has one {@code %s}, for the names
   */
  public void note(String template, Collection<?> names) {
    if (!names.isEmpty()) {
      notes.add(template.formatted(list(names)));
    }
  }

  /** As {@link #note}, for what refuses the import unless it is forced. */
  public void object(String template, Collection<?> names) {
    if (!names.isEmpty()) {
      objections.add(template.formatted(list(names)));
    }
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
