package org.peerlog.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a {@link Load} does with some of its rows. A relation is left with its stored rows, less
 * those that a section replaces or removes, plus those that a section adds or replaces them with.
 */
public final class Section {
  private final String relation;
  private final String mode;
  private final Map<String, Object> where = new LinkedHashMap<>();
  private final Map<String, String> options = new LinkedHashMap<>();
  private String source = "";

  private Section(String relation, String mode) {
    this.relation = relation;
    this.mode = mode;
  }

  public static Section add(String relation) {
    return new Section(relation, "add");
  }

  public static Section remove(String relation) {
    return new Section(relation, "remove");
  }

  /** Makes the relation equal to the rows. */
  public static Section replace(String relation) {
    return new Section(relation, "replace");
  }

  /** Replaces only the stored rows with this value. The section's own rows must have it too. */
  @CanIgnoreReturnValue
  public Section where(String column, Object value) {
    where.put(column, value);
    return this;
  }

  /** What the node's messages call the rows' file. */
  @CanIgnoreReturnValue
  public Section source(String name) {
    source = name;
    return this;
  }

  /** For the node's checks; docs/http-api.md lists them. */
  @CanIgnoreReturnValue
  public Section option(String name, String value) {
    options.put(name, value);
    return this;
  }

  Map<String, Object> header() {
    return Map.of(
        "relation", relation, "mode", mode, "where", where, "source", source, "options", options);
  }
}
