package org.peerlog.cli.monitor;

import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.peerlog.cli.monitor.Digest.Change;
import org.peerlog.cli.monitor.Digest.Kind;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;

/** A digest for a person. No supplier's text is in its subject, or can begin or break a line. */
final class DigestText {
  private static final int MOST_LINES = 100;
  private static final int MOST_NAMES = 5;

  /** The signs by which a chat service finds a link or a mention. */
  private static final Pattern CHAT_MARKUP = Pattern.compile("<|](?=\\()|(?<!\\w)@");

  private DigestText() {}

  static String subject(Digest digest) {
    var counts = new StringJoiner(", ").setEmptyValue("no change");
    if (!digest.status().equals("complete")) {
      counts.add(digest.status().equals("failed") ? "NO AUDIT" : "INCOMPLETE");
    }
    for (Kind kind : Kind.values()) {
      if (!ofKind(digest, kind).isEmpty()) {
        counts.add(ofKind(digest, kind).size() + " " + kind.word());
      }
    }
    long newValues = digest.values().stream().filter(Digest.DeclaredValue::isNew).count();
    if (newValues > 0) {
      counts.add(Screen.count(newValues, "new value"));
    }
    boolean seemsWhole = digest.status().equals("complete");
    return "Peerlog digest %d for %s: %s%s"
        .formatted(
            digest.number(),
            digest.peer(),
            counts,
            seemsWhole && !isAllChecked(digest) ? "; not all was checked" : "");
  }

  private static boolean isAllChecked(Digest digest) {
    return digest.notAsked().isEmpty() && digest.notTraced().isEmpty();
  }

  static String of(Digest digest) {
    List<String> lines = new ArrayList<>(List.of(subject(digest)));
    section(lines, "Could not ask", digest.error().lines().toList());
    section(lines, "Not answered", digest.notAsked(), each -> each.question() + ": " + each.why());
    section(
        lines,
        "Out of reach, so findings may be missing",
        digest.outOfReach().stream()
            .map(each -> "%s: %s, since %.10s".formatted(each.peer(), each.reason(), each.since()))
            .toList());
    section(
        lines,
        "Products that are held up",
        digest.heldUp().stream().map(HeldUpProduct::line).toList());
    section(lines, "No longer out of reach", digest.backInReach());
    for (Kind kind : Kind.values()) {
      section(lines, heading(kind), ofKind(digest, kind), DigestText::line);
    }
    section(lines, "Out of sight, so still open", digest.outOfSight(), DigestText::line);
    section(
        lines,
        "Recalls may be missing, since these parts are unknown",
        digest.notTraced(),
        DigestText::line);
    section(
        lines,
        "Declared values, which may be other words for restricted ones",
        digest.values(),
        DigestText::line);
    Map<String, Instant> writtenAt = new TreeMap<>();
    digest.writtenAt().forEach((member, time) -> writtenAt.put(member, Instant.parse(time)));
    section(
        lines,
        "Nothing was loaded, so a feed may have stopped",
        Verdicts.silentMembers(writtenAt, Instant.parse(digest.time())));
    lines.add("");
    lines.add(
        "%s: %s, %,d accepted, %,d expiring within %s."
            .formatted(
                digest.status().equals("complete")
                        && digest.outOfSight().isEmpty()
                        && digest.notAsked().isEmpty()
                    ? "In all"
                    : "Last known",
                Screen.count(digest.findings(), "finding"),
                digest.accepted(),
                digest.expiring(),
                Screen.count(digest.withinDays(), "day")));
    if (!digest.record().isEmpty()) {
      lines.add("Signed record: " + digest.record());
    }
    if (!digest.otherRecords().isEmpty()) {
      lines.add("Of recalls and screens: " + String.join(", ", digest.otherRecords()));
    }
    return lines.stream()
        .map(
            line ->
                CHAT_MARKUP
                    .matcher(Screen.harmless(line))
                    .replaceAll(found -> "\\\\u%04x".formatted(found.group().codePointAt(0))))
        .collect(joining("\n", "", "\n"));
  }

  private static List<Change> ofKind(Digest digest, Kind kind) {
    return digest.changes().stream().filter(change -> change.kind() == kind).toList();
  }

  private static String heading(Kind kind) {
    return switch (kind) {
      case NEW -> "New findings";
      case CHANGED -> "Changed";
      case EXPIRING -> "About to expire";
      case ACCEPTED -> "Accepted";
      case RESOLVED -> "Resolved";
    };
  }

  private static void section(List<String> lines, String heading, List<String> entries) {
    section(lines, heading, entries, entry -> entry);
  }

  private static <T> void section(
      List<String> lines, String heading, List<T> entries, Function<T, String> words) {
    if (!entries.isEmpty()) {
      lines.addAll(List.of("", heading + ":"));
      entries.stream().limit(MOST_LINES).forEach(entry -> lines.add("  " + words.apply(entry)));
      if (entries.size() > MOST_LINES) {
        lines.add(
            "  ... and %,d more, which this digest's JSON lists"
                .formatted(entries.size() - MOST_LINES));
      }
    }
  }

  private static String line(Digest.Hidden hidden) {
    String cause =
        hidden.behindPart().isEmpty()
            ? "there is no product to audit"
            : "the bill of %s from %s was not seen in full"
                .formatted(hidden.behindPart(), hidden.behindMaker());
    return "%s from %s: was \"%s\"%s, and %s"
        .formatted(
            hidden.part(),
            hidden.maker(),
            hidden.status(),
            hidden.note().isEmpty() ? "" : " (" + hidden.note() + ")",
            cause);
  }

  private static String line(Digest.Untraced untraced) {
    return "%s from %s%s: %s"
        .formatted(
            untraced.firstPart(),
            untraced.maker(),
            untraced.parts() > 1 ? ", and %,d more".formatted(untraced.parts() - 1) : "",
            untraced.why());
  }

  private static String line(Digest.DeclaredValue declared) {
    return "%s is %s for %s%s"
        .formatted(
            declared.topic(),
            declared.value(),
            Screen.count(declared.parts(), "part"),
            declared.isNew() ? ", which is new" : "");
  }

  private static String line(Change change) {
    var words = new StringJoiner("; ", change.part() + " from " + change.maker() + ": ", "");
    words.add(
        switch (change.kind()) {
          case EXPIRING -> "its last good day is " + change.expires();
          case RESOLVED -> "was \"" + change.status() + "\"";
          case NEW, CHANGED, ACCEPTED -> change.status();
        });
    if (!change.was().isEmpty()) {
      words.add("was \"" + change.was() + "\"");
    } else if (!change.formerReasons().isEmpty()) {
      words.add(
          "its reasons are %s, and were %s".formatted(change.reasons(), change.formerReasons()));
    }
    if (!change.note().isEmpty()) {
      words.add(change.note());
    }
    names(words, "in ", change.products(), change.affected());
    names(words, "newly in ", change.addedProducts(), change.addedProducts().size());
    names(words, "gone from ", change.removedProducts(), change.removedProducts().size());
    return words.toString();
  }

  private static void names(StringJoiner words, String lead, List<String> first, int all) {
    if (all > 0) {
      String more = all > MOST_NAMES ? " and %,d more".formatted(all - MOST_NAMES) : "";
      words.add(first.stream().limit(MOST_NAMES).collect(joining(", ", lead, more)));
    }
  }
}
