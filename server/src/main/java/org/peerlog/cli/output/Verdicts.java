package org.peerlog.cli.output;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;
import org.peerlog.client.Wait;

/** Tells a person, and a script, whether an answer is whole. */
public final class Verdicts {
  private static final int MOST_NAMED = 5;

  /** Longer than a long weekend. */
  private static final Duration USUAL_SILENCE = Duration.ofDays(4);

  private Verdicts() {}

  /** The verdict of a complete or incomplete answer. Any other outcome ends the command. */
  public static Verdict require(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Complete(Verdict verdict) -> verdict;
      case Outcome.Incomplete(Verdict verdict) -> verdict;
      case Outcome.Busy busy ->
          throw new Failure(
              Exit.BUSY,
              "the consortium stayed busy, and did not answer this query; ask again in "
                  + busy.retryAfter().toSeconds()
                  + " s");
      case Outcome.Failed(String reason) -> throw new Failure(Exit.FAILED, "no answer: " + reason);
    };
  }

  /** Asks, and meanwhile says how far a long walk has come, and for whom it waits. */
  public static Answer await(PeerClient peer, Query query) throws IOException {
    try (var progress = new Progress()) {
      return peer.ask(
          query,
          peers -> {
            progress.clear();
            reportWaiting(peers);
          },
          parts -> progress.show(Screen.count(parts, "part") + " so far", 0, 0));
    }
  }

  /** Says why no verdict has come yet. It goes to standard error, so a pipe gets only rows. */
  public static void reportWaiting(List<Wait> peers) {
    if (peers.isEmpty()) {
      return;
    }
    String named =
        peers.stream()
            .limit(MOST_NAMED)
            .map(each -> each.peer() + " (" + each.reason() + ")")
            .collect(Collectors.joining(", "));
    int others = peers.size() - MOST_NAMED;
    Screen.note(
        Screen.harmless(
            "Waiting for " + named + (others > 0 ? " and " + others + " more" : "") + "..."));
  }

  /** Prints the verdict, and returns its exit code. */
  public static int report(Verdict verdict) {
    Screen.note(describe(verdict));
    return verdict.isComplete() ? Exit.OK : Exit.INCOMPLETE;
  }

  /** The members whose feeds may have stopped, each with the day of its last write. */
  public static List<String> silentMembers(Map<String, Instant> writtenAt, Instant now) {
    return writtenAt.entrySet().stream()
        .filter(each -> each.getValue().plus(USUAL_SILENCE).isBefore(now))
        .sorted(Map.Entry.comparingByValue())
        .map(each -> "%s, since %.10s".formatted(each.getKey(), each.getValue()))
        .toList();
  }

  /** A line that names the first of them, or nothing. */
  private static String silence(Verdict verdict) {
    List<String> silent = silentMembers(verdict.writtenAt(), Instant.now());
    int others = silent.size() - MOST_NAMED;
    String named = String.join("; ", silent.subList(0, Math.min(silent.size(), MOST_NAMED)));
    return silent.isEmpty()
        ? ""
        : "\nNothing was loaded at "
            + Screen.harmless(named)
            + (others > 0 ? "; and at " + others + " more." : ".");
  }

  public static String describe(Verdict verdict) {
    Verdict.Stats stats = verdict.stats();
    String size =
        "%s from %s in %d ms"
            .formatted(
                Screen.count(stats.rows(), "row"),
                Screen.count(stats.peers(), "peer"),
                stats.elapsedMillis());
    if (verdict.isComplete()) {
      return "Complete: " + size + "." + silence(verdict) + values(verdict.values());
    }
    var text = new StringBuilder("INCOMPLETE: " + size + ". Rows may be missing, because of:");
    for (Verdict.Missing missing : verdict.missing()) {
      String line = missing.peer() + ": " + missing.reason();
      text.append("\n  ")
          .append(
              Screen.harmless(
                  missing.detail().isEmpty() ? line : line + " (" + missing.detail() + ")"));
    }
    if (verdict.isOrdered()) {
      text.append("\nThe rows shown are in order, but they may not be the first.");
    }
    return text + silence(verdict) + values(verdict.values());
  }

  /** All of a screen's, since the one that is on no list may be a synonym of one that is. */
  public static String values(Map<String, Long> declared) {
    var values =
        new StringJoiner(", ", "\nDeclared values, and their parts: ", ".").setEmptyValue("");
    declared.forEach(
        (value, parts) -> values.add("%s (%,d)".formatted(Screen.harmless(value), parts)));
    return values.toString();
  }
}
