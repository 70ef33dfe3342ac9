package org.peerlog.supply.bills;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.peerlog.client.Check;
import org.peerlog.datalog.memory.Fuel;

/**
 * What an import has to tell its user. Each remark is about some names, and is left out if none.
 */
public final class Remarks {
  private static final int MOST_NAMES = 50;

  /** On its way into a reply. */
  private static final int COPIES_OF_A_REMARK = 3;

  private final List<String> notes = new ArrayList<>();
  private final List<String> objections = new ArrayList<>();
  private final Set<Check> failed = EnumSet.noneOf(Check.class);
  private final boolean isForced;
  private final Set<Check> skipped;
  private final boolean maySeeStoredValues;
  private boolean needsForce;
  private boolean needsRemovals;

  /**
   * @param maySeeStoredValues false for a loader's token, which may write but not read
   */
  public Remarks(boolean isForced, Set<Check> skipped, boolean maySeeStoredValues) {
    this.isForced = isForced;
    this.skipped = skipped;
    this.maySeeStoredValues = maySeeStoredValues;
  }

  boolean maySeeStoredValues() {
    return maySeeStoredValues;
  }

  /** A value that the request did not send, as a remark may show it. */
  String quote(Object storedValue) {
    return maySeeStoredValues ? storedValue.toString() : "…";
  }

  /**
   * @param template has one {@code %s}, for the names
   */
  public void note(String template, Collection<?> names) {
    note(template, names.stream());
  }

  void note(String template, Stream<?> names) {
    var _ = add(notes, template, names);
  }

  /** As {@link #note}, for what overrules another source or product, and so needs force. */
  void object(String template, Collection<?> names) {
    object(template, names.stream());
  }

  void object(String template, Stream<?> names) {
    needsForce |= add(objections, template, names) && !isForced;
  }

  void objectToRemovals(boolean areAllowed, String template, Stream<?> names) {
    needsRemovals |= add(objections, template, names) && !areAllowed;
  }

  /** As {@link #note}, for what refuses the import unless that check is skipped. */
  public void object(Check check, String template, Collection<?> names) {
    object(check, template, names.stream());
  }

  void object(Check check, String template, Stream<?> names) {
    if (add(objections, template, names)) {
      fail(check);
    }
  }

  public void fail(Check check) {
    if (!skipped.contains(check)) {
      failed.add(check);
    }
  }

  private static boolean add(List<String> remarks, String template, Stream<?> names) {
    String list = list(names);
    return !list.isEmpty() && remarks.add(template.formatted(list));
  }

  /** The options without which the objections refuse the import. Empty if they do not. */
  public String missingOptions() {
    return ((needsForce ? "--force " : "")
            + (needsRemovals ? "--allow-removals " : "")
            + (failed.isEmpty() ? "" : "--skip-check " + Check.join(failed)))
        .strip();
  }

  public List<String> notes() {
    return notes;
  }

  public List<String> objections() {
    return objections;
  }

  /** The first few, and how many more there are. Those are not kept. */
  static String list(Stream<?> names) {
    List<String> first = new ArrayList<>();
    var more = new LongAdder();
    names.forEachOrdered(
        name -> {
          if (first.size() < MOST_NAMES) {
            first.add(name.toString().replace("\n", "\\n").replace("\r", "\\r"));
          } else {
            more.increment();
          }
        });
    String list = first.stream().distinct().collect(joining(", "));
    Fuel.spend(first.size(), COPIES_OF_A_REMARK * 2L * list.length());
    return more.sum() == 0 ? list : "%s and %d more".formatted(list, more.sum());
  }
}
