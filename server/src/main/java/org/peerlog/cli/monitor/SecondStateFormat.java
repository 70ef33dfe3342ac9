package org.peerlog.cli.monitor;

import static org.peerlog.cli.monitor.FindingRow.AUDIT;
import static org.peerlog.cli.monitor.FindingRow.RECALLS;
import static org.peerlog.cli.monitor.FindingRow.SCREEN;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerlog.cli.monitor.Reported.Open;
import org.peerlog.cli.monitor.Reported.PastAudit;
import org.peerlog.cli.monitor.Reported.Unasked;
import org.peerlog.supply.form.Findings;

/**
 * Migrates a state of format 2, which lists versions by member, and has the findings of recalls and
 * screens apart, each known by its words.
 */
final class SecondStateFormat {
  private static final Pattern NOTICE = Pattern.compile("(?s)notice (.*?) of (\\S+) \\(.*\\)");
  private static final Pattern VALUE = Pattern.compile("(?s)(.*?), on the list (.*)");

  record Subject(String form, String part, String maker, String status, String about) {}

  record Alert(Subject subject, List<String> affected, long since, long seen) {}

  private SecondStateFormat() {}

  /**
   * @param record the last portfolio's, or a missing node
   */
  static void migrate(ObjectNode state, JsonNode record) throws JsonProcessingException {
    state.put("format", 3);
    JsonNode alerts = state.path("alerts");
    state.remove("alerts");
    if (!(state.path("reported") instanceof ObjectNode reported
        && reported.path("open") instanceof ArrayNode open)) {
      return;
    }
    reported.path("expiring").forEach(SecondStateFormat::widen);
    JsonNode none = MonitorJson.MAPPER.valueToTree(Unasked.NONE);
    for (JsonNode each : open) {
      if (each instanceof ObjectNode finding) {
        widen(finding.path("row"));
        finding.set("unasked", none);
      }
    }
    List<Alert> told = new ArrayList<>();
    for (JsonNode each : alerts) {
      told.add(MonitorJson.MAPPER.treeToValue(each, Alert.class));
    }
    NavigableMap<Long, Set<String>> losses = productsByRunOfLoss(open, told);
    Map<FindingRow.Key, List<Open>> byKey = new LinkedHashMap<>();
    for (Alert alert : told) {
      Open finding = behind(losses.subMap(alert.since, false, alert.seen, true), opened(alert));
      byKey.computeIfAbsent(finding.row().key(), _ -> new ArrayList<>(1)).add(finding);
    }
    byKey
        .values()
        .forEach(same -> open.add(MonitorJson.MAPPER.<JsonNode>valueToTree(merged(same))));
    List<PastAudit> audits = audits(reported, record, state.path("made").asLong());
    reported.remove("versions");
    reported.set("audits", MonitorJson.MAPPER.valueToTree(audits));
    reported.putObject("compared").put(AUDIT, state.path("made").asLong());
    reported.putObject("values");
  }

  /** The audit knows best when a bill was lost, but has no row for a part that only lots have. */
  private static NavigableMap<Long, Set<String>> productsByRunOfLoss(
      ArrayNode audited, List<Alert> alerts) throws JsonProcessingException {
    NavigableMap<Long, Set<String>> losses = new TreeMap<>();
    Set<List<String>> parts = new HashSet<>();
    for (JsonNode each : audited) {
      Open finding = MonitorJson.MAPPER.treeToValue(each, Open.class);
      parts.add(finding.row().source());
      Set<String> products = losses.computeIfAbsent(finding.unknownSince(), _ -> new HashSet<>());
      products.addAll(finding.row().products());
      products.addAll(finding.formerProducts());
    }
    for (Alert alert : alerts) {
      if (alert.subject.status.equals(FindingRow.UNKNOWN)
          && !parts.contains(List.of(alert.subject.part, alert.subject.maker))) {
        losses.computeIfAbsent(alert.since, _ -> new HashSet<>()).addAll(alert.affected);
      }
    }
    return losses;
  }

  /** Release 0.4.0 dropped an alert's uses behind a lost bill, and went on calling it seen. */
  private static Open behind(NavigableMap<Long, Set<String>> losses, Open finding) {
    return losses.isEmpty() || finding.row().isUnknown()
        ? finding
        : finding
            .with(finding.row(), losses.firstKey() - 1)
            .withUntoldIn(
                losses.values().stream().flatMap(Set::stream).distinct().sorted().toList());
  }

  /** Release 0.3.0 kept the words that say which of several lists of products a row has. */
  private static void widen(JsonNode saved) {
    if (saved instanceof ObjectNode row && row.has("supplier")) {
      String note = Findings.noteOfWhole(row.path("note").asText());
      row.set("about", row.remove("supplier"));
      row.put("form", AUDIT).put("gap", "").put("note", note);
    }
  }

  private static Open opened(Alert alert) {
    Subject subject = alert.subject;
    String form = RECALLS;
    String about = subject.about;
    if (subject.form.startsWith(SCREEN)) {
      String topic = subject.form.substring(SCREEN.length());
      Matcher listed =
          VALUE.matcher(about.replaceFirst(Pattern.quote("its " + topic + " is "), ""));
      form = FindingRow.screenOf(topic);
      about =
          subject.status.equals("restricted") && listed.matches()
              ? TraceRows.valueKey(listed.group(1), listed.group(2))
              : subject.status;
    } else if (NOTICE.matcher(about) instanceof Matcher notice && notice.matches()) {
      about = TraceRows.noticeKey(notice.group(1), notice.group(2));
    }
    var row =
        new FindingRow(
            form,
            subject.part,
            subject.maker,
            about,
            subject.status,
            TraceRows.reasonsOf(form),
            "",
            "finding",
            subject.about,
            "",
            form.equals(RECALLS)
                ? alert.affected.stream()
                    .map(use -> LotUses.withStatus(use, subject.status))
                    .toList()
                : alert.affected);
    return new Open(row, alert.seen, row.isUnknown() ? alert.since : 0, List.of(), Unasked.NONE);
  }

  private static Open merged(List<Open> same) {
    return same.getFirst()
        .alsoFormerlyIn(same.stream().flatMap(each -> each.formerProducts().stream()).toList())
        .with(
            FindingRow.merged(same.stream().map(Open::row).toList()),
            same.stream().mapToLong(Open::seen).min().orElseThrow());
  }

  /** Which versions went together is not known, so each member's are taken in their order. */
  private static List<PastAudit> audits(JsonNode reported, JsonNode record, long run) {
    Map<String, List<Long>> read = new TreeMap<>();
    if (reported.has("versions")) {
      reported
          .path("versions")
          .forEachEntry(
              (member, all) -> read.put(member, all.valueStream().map(JsonNode::asLong).toList()));
    } else {
      record
          .path("versions")
          .forEachEntry((member, version) -> read.put(member, List.of(version.asLong())));
    }
    read.values().removeIf(List::isEmpty);
    List<PastAudit> audits = new ArrayList<>();
    for (int i = 0; i < read.values().stream().mapToInt(List::size).max().orElse(0); i++) {
      Map<String, Long> versions = new TreeMap<>();
      for (var member : read.entrySet()) {
        List<Long> all = member.getValue();
        versions.put(member.getKey(), all.get(Math.min(i, all.size() - 1)));
      }
      audits.add(new PastAudit(run, versions, record.path("today").asText()));
    }
    return audits;
  }
}
