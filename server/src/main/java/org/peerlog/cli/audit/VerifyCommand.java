package org.peerlog.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;
import org.peerlog.peer.trust.TrustException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = {
      "Check an audit record or a report.",
      "It checks the signature, and asks the record's query again at its versions, with an"
          + " auditor's rights whatever the token. With --offline, it checks only the signature."
    },
    abbreviateSynopsis = true,
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The record is complete, and the peers give exactly its rows.",
      "5:They don't, or did not at its date, or the record has been changed.",
      "3:The record is incomplete, or the peers can't all answer now.",
      "4, 2, 1:As for `query`."
    },
    footer =
        "%nWith --offline: 0 if it is as signed, 3 if it is as signed but incomplete, and 5 if"
            + " not.")
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "RECORD",
      description = "From --record, the console or `peerlog report`.")
  Path file = Path.of("");

  @Option(
      names = "--offline",
      order = 0,
      description = "Check the signature against --ca, with no network and no token.")
  boolean isOffline;

  @Option(
      names = "--trust-query",
      order = 2,
      description =
          "Run a query that this peer's nodes did not sign. Read it first: it can tell another"
              + " member whatever your auditors may read.")
  boolean trustsQuery;

  @Option(names = "--deadline", paramLabel = "TIME", order = 1, description = "Default: 30s.")
  Duration deadline = Query.DEFAULT_DEADLINE;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    if (isOffline) {
      return OfflineCheck.run(AuditRecord.readAsSigned(file), target.authorityFile());
    }
    AuditRecord record = AuditRecord.read(file);
    PeerClient peer = target.connectTo(record.peer()).asAuditor();
    if (!peer.peer().equals(record.peer())) {
      // A query means something else at another peer, so that peer's rows would show nothing.
      throw Failure.badInput(
          "the record was asked at %s, so it can't be verified at %s; give that peer's address and token"
              .formatted(record.peer(), peer.peer()));
    }
    SignerCheck signer;
    try {
      signer = SignerCheck.of(record, peer, target.givenAuthorityFile());
    } catch (TrustException e) {
      Screen.say(Screen.harmless("NOT VERIFIED: " + e.getMessage() + "."));
      return Exit.DIFFERENT;
    }
    if (record.form() == null && !signer.isPeersOwn() && !trustsQuery) {
      Screen.note(record.question().indent(2));
      throw Failure.badInput(
          "nothing was asked, since none of this peer's present nodes signed that query, and it"
              + " could tell another member whatever your auditors may read. If it is harmless,"
              + " add --trust-query");
    }
    Screen.note("Asking at " + Screen.harmless(peer.peer()) + ", with an auditor's rights:");
    Screen.note(record.question().indent(2));
    Query query = record.repetition().within(deadline);
    Answer answer =
        new Source("query", record.query())
            .send(_ -> record.comparable(Verdicts.await(peer, query)));
    Finding finding = Finding.of(record, answer);
    Long admitted =
        finding.difference().isEmpty()
            ? null
            : record.admittedBefore(Verdicts.require(answer.outcome()));
    if (admitted != null) {
      answer = record.comparable(Verdicts.await(peer, query.among(admitted)));
      finding = Finding.of(record, answer);
    }
    if (finding.exitCode() == Exit.OK) {
      Query dated = record.repetitionAtItsDate().among(admitted).within(deadline);
      finding =
          finding.checkDate(record, record.comparable(Verdicts.await(peer, dated)), Instant.now());
    }
    Screen.say(
        finding.message()
            + Verdicts.values(record.declaredValues())
            + record.warningOfDate()
            + record.warningOfVersions()
            + signer.warnings());
    if (finding.exitCode() == Exit.OK) {
      if (admitted != null) {
        Screen.say(
            "WARNING: members have joined since, by the signer's word, and the same versions now"
                + " give other rows.");
      }
      warnIfDatedEarly(peer, record, Verdicts.require(answer.outcome()).versions());
      Query latest = record.askedAfresh().within(deadline);
      if (!warnIfOutdated(peer, latest.on(record.today()), record, "")) {
        var _ = warnIfOutdated(peer, latest, record, " for today");
      }
    }
    if (!finding.difference().isEmpty()) {
      finding.difference().print(record.columns());
    }
    return finding.exitCode();
  }

  /**
   * An early date can't be refuted: a query may wait long for a peer, and a peer may have lost its
   * times. But a peer can confirm that it had the record's version by then.
   *
   * @param read the versions that gave the record's rows again, which a forger may have left out
   */
  private void warnIfDatedEarly(PeerClient peer, AuditRecord record, Map<String, Long> read) {
    var doubted = new TreeMap<>(record.versions());
    doubted.putAll(read);
    String cause = "";
    try {
      Answer then = Verdicts.await(peer, record.probeOfItsDate(doubted).within(deadline));
      Verdict verdict = Verdicts.require(then.outcome());
      // A later version of one peer may keep the query from reaching another, which stays in doubt.
      doubted
          .entrySet()
          .removeIf(each -> verdict.versions().getOrDefault(each.getKey(), 0L) >= each.getValue());
    } catch (IOException | Failure e) {
      cause = " (" + e.getMessage() + ")";
    }
    if (!doubted.isEmpty()) {
      Screen.say(
          Screen.harmless(
              ("WARNING: the record's date is not confirmed. The versions %s are not known to have"
                      + " existed by %s%s, so its rows may have come true only later.")
                  .formatted(doubted, record.askedAt(), cause)));
    }
  }

  /**
   * A record that was true at its date may be so no longer. And a peer may not know when it served
   * a version. Returns whether it warned.
   */
  private static boolean warnIfOutdated(
      PeerClient peer, Query query, AuditRecord record, String when) {
    String doubt = "the peers' latest versions can't be read in full now";
    try {
      Answer now = record.comparable(Verdicts.await(peer, query));
      if (now.outcome() instanceof Outcome.Complete) {
        if (Difference.between(record.rows(), now.rows()).isEmpty()) {
          return false;
        }
        doubt = "the peers' latest versions give other rows" + when;
      }
    } catch (IOException e) {
      doubt += " (" + e.getMessage() + ")";
    }
    Screen.say(
        Screen.harmless(
            "WARNING: %s. The record shows what held then, and not what holds now."
                .formatted(doubt)));
    return true;
  }
}
