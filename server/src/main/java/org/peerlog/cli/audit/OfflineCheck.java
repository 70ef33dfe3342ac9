package org.peerlog.cli.audit;

import java.nio.file.Path;
import java.util.List;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.peer.record.RecordTrust;
import org.peerlog.peer.trust.TrustException;

/** Says whether a record is as a node of its peer signed it, and what it then shows. */
final class OfflineCheck {
  private OfflineCheck() {}

  /** Returns the exit code. */
  static int run(AuditRecord record, Path authorityFile) {
    RecordTrust trust = TextFiles.parse(authorityFile, RecordTrust::new);
    RecordSignature signature;
    List<String> doubts;
    try {
      signature = record.checkSignature();
      doubts = trust.check(signature, record.date());
    } catch (TrustException e) {
      Screen.say(Screen.harmless("NOT VERIFIED: " + e.getMessage() + "."));
      return Exit.DIFFERENT;
    }
    Screen.say(
        Screen.harmless(
            "As signed: node %s of %s gave this answer to %s at %s."
                .formatted(signature.node(), record.peer(), signature.asker(), record.askedAt())));
    record.question().lines().forEach(line -> Screen.say("  " + Screen.harmless(line)));
    Screen.say(Conclusion.of(record).sentence() + Verdicts.values(signature.values()));
    if (Conclusion.cover(record) instanceof String cover) {
      Screen.say(Screen.harmless("It covers " + cover + "."));
    }
    Screen.say(record.digest() + record.warningOfDate() + record.warningOfVersions());
    doubts.forEach(doubt -> Screen.say("WARNING: " + doubt + "."));
    return record.isComplete() ? Exit.OK : Exit.INCOMPLETE;
  }
}
