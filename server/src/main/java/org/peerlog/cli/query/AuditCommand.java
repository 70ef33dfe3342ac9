package org.peerlog.cli.query;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.audit.AuditRecord;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Format;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Exits with 0 only if every audit is complete and has no finding, so a script can ship on it. */
@Command(
    name = "audit",
    description = "Check that products, and all that goes into them, are certified.",
    abbreviateSynopsis = true,
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every audit is complete, and has no findings.",
      "6:Every audit is complete, and there are findings.",
      "3:An audit is incomplete: a peer could not answer.",
      "4:The consortium is busy. Ask again.",
      "2:The arguments are not valid.",
      "1:Anything else."
    },
    footerHeading = "%nExample:%n",
    footer = "  peerlog audit --cluster demo-cluster --at acme K-7731")
public final class AuditCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PART", arity = "0..*", description = "One of the peer's own parts.")
  List<String> parts = List.of();

  @Option(
      names = "--all",
      order = 0,
      description = "Audit all of the peer's products, and list only the parts that do not pass.")
  boolean all;

  @Option(
      names = "--by-product",
      order = 0,
      description = "With --all: list each product with its own result, and whom it waits for.")
  boolean byProduct;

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

  @Override
  public Integer call() throws IOException {
    List<String> products = parts.stream().distinct().toList();
    if (byProduct && !all) {
      throw Failure.badInput("--by-product goes with --all");
    }
    if (all != products.isEmpty()) {
      throw Failure.badInput("give the parts to audit, or --all, but not both");
    }
    if (record != null && products.size() > 1) {
      throw Failure.badInput(
          "a record holds one audit; give --record with one part, or with --all");
    }
    PeerClient peer = target.connect();
    time.checkMembers(peer);
    var audits = new ArrayList<AuditResult>();
    if (all) {
      audits.add(
          ask(
              peer,
              "All products of " + peer.peer(),
              Query.ofForm(byProduct ? "products" : "portfolio")));
    }
    for (String product : products) {
      audits.add(ask(peer, product, Query.ofForm("upstream").with("part", product)));
    }
    AuditResult.print(audits, format);
    audits.forEach(audit -> Screen.note(audit.describe()));
    return AuditResult.exitCode(audits);
  }

  private AuditResult ask(PeerClient peer, String subject, Query form) throws IOException {
    Query query = time.applyTo(record == null ? form : form.signed());
    Answer answer = Verdicts.await(peer, query);
    AuditResult result = AuditResult.of(subject, answer);
    if (record != null) {
      AuditRecord.of(peer.peer(), query, answer).write(record);
    }
    return result;
  }
}
