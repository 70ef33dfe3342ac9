package org.peerlog.supply.gate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.Section;

/** What the checks have found in a load: the first few of each kind, and how many more. */
public final class LoadNotes {
  private static final int MOST_KEPT = 20;
  private static final int LONGEST_MESSAGE = 2000;

  /**
   * @param line 0 if it is about no one line
   */
  private record Note(String source, long line, String message) {}

  private final class Notes {
    final List<Note> kept = new ArrayList<>();
    long more;

    void add(@Nullable Origin origin, String message) {
      if (kept.size() == MOST_KEPT) {
        more++;
        return;
      }
      kept.add(
          new Note(
              origin == null ? "" : sections.get(origin.section()).source(),
              origin == null ? 0 : origin.line(),
              message.substring(0, Math.min(message.length(), LONGEST_MESSAGE))));
    }

    void putIn(ObjectNode reply, String name) {
      ArrayNode list = reply.putArray(name);
      kept.forEach(
          note -> putPlace(list.addObject(), note.source, note.line).put("message", note.message));
      reply.put("more_" + name, more);
    }
  }

  private final List<Section> sections;
  private final WayIn way;
  private final Notes problems = new Notes();
  private final Notes warnings = new Notes();
  private final Set<Check> failed = EnumSet.noneOf(Check.class);
  private @Nullable Check current;
  private @Nullable String needs;

  public LoadNotes(LoadRequest request) {
    this.sections = request.sections();
    this.way = request.options().way();
  }

  public long count() {
    return problems.kept.size() + problems.more + warnings.kept.size() + warnings.more;
  }

  /** The problems that follow are this check's. */
  void begin(@Nullable Check check) {
    current = check;
  }

  /** Refuses the load. An origin with line 0 names only its section's source. */
  public void problem(@Nullable Origin origin, String message) {
    problems.add(origin, message);
    if (current != null) {
      failed.add(current);
    }
  }

  public void problem(RowCursor at, String message) {
    problem(at.origin(), message);
  }

  /** Counts further problems that are like those already given. */
  void moreProblems(long count) {
    problems.more += count;
  }

  /** For a row that lacks its counterpart. That is a problem, unless a later write may bring it. */
  void unmatched(@Nullable Origin origin, String message) {
    if (way == WayIn.FACTS) {
      warning(origin, message);
    } else {
      problem(origin, message);
    }
  }

  void warnOnce(String message) {
    if (warnings.kept.stream().noneMatch(note -> note.message.equals(message))) {
      warning((Origin) null, message);
    }
  }

  public void warning(@Nullable Origin origin, String message) {
    warnings.add(origin, message);
  }

  public void warning(RowCursor at, String message) {
    warning(at.origin(), message);
  }

  @Nullable String needs() {
    return needs;
  }

  /** Names the parameter that would let a problem pass. */
  public void needs(String parameter) {
    needs = parameter;
  }

  /**
   * Adds the warnings to a report.
   *
   * @throws WriteRefusedException with the report, if there is a problem
   */
  public void conclude(ObjectNode report) {
    warnings.putIn(report, "warnings");
    if (problems.kept.isEmpty()) {
      return;
    }
    Note first = problems.kept.getFirst();
    ObjectNode details = putPlace(report.objectNode(), first.source, first.line);
    problems.putIn(details, "problems");
    details.setAll(report.retain("relations", "warnings", "more_warnings"));
    if (needs != null) {
      details.put("needs", needs);
    } else if (!failed.isEmpty()) {
      details.put("needs", "skip_check=" + Check.join(failed));
    }
    String parameter = details.path("needs").asText();
    String otherWay =
        (way == WayIn.FACTS || way == WayIn.RULES) && !parameter.isEmpty()
            ? ". To save it as it is, add ?" + parameter + (needs == null ? "" : "=true")
            : "";
    throw new WriteRefusedException(first.message + otherWay, details);
  }

  public static ObjectNode putPlace(ObjectNode json, String source, long line) {
    if (!source.isEmpty()) {
      json.put("source", source);
    }
    return line == 0 ? json : json.put("line", line);
  }
}
