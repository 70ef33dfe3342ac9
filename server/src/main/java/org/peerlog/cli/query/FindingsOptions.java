package org.peerlog.cli.query;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.audit.AuditRecord;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Format;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that judge products share: how they ask a form, and show its answer. */
final class FindingsOptions {
  static final String PASSED = "0:The answer is complete, and has no findings.";
  static final String FINDINGS = "6:The answer is complete, and there are findings.";
  static final String INCOMPLETE = "3:The answer is incomplete: a peer could not answer.";
  static final String BUSY = "4:The consortium is busy. Ask again.";
  static final String INVALID = "2:The arguments are not valid.";
  static final String OTHER = "1:Anything else.";

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      order = 1,
      description = "One of ${COMPLETION-CANDIDATES}. Default: table on a terminal, csv in a pipe.")
  Format format = Format.suitable();

  @Option(
      names = "--record",
      paramLabel = "FILE",
      order = 2,
      description = "Also save a signed record, for `peerlog verify` and `peerlog report`.")
  @Nullable Path record;

  @Mixin TimeOptions time = new TimeOptions();
  @Mixin Target target = new Target();

  PeerClient connect() throws IOException {
    PeerClient peer = target.connect();
    time.checkMembers(peer);
    return peer;
  }

  AuditResult ask(PeerClient peer, String subject, Query form) throws IOException {
    Query query = time.applyTo(record == null ? form : form.signed());
    Answer answer = Verdicts.await(peer, query);
    AuditResult result = AuditResult.of(subject, answer);
    if (record != null) {
      AuditRecord.of(peer.peer(), query, answer).write(record);
    }
    return result;
  }

  /**
   * Returns the exit code.
   *
   * @param flaw what a finding's row is, such as "not certified"
   */
  int show(List<AuditResult> results, String flaw) throws IOException {
    AuditResult.print(results, format);
    results.forEach(result -> Screen.note(result.describe(flaw)));
    return AuditResult.exitCode(results);
  }
}
