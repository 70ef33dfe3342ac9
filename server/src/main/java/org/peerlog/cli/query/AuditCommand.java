package org.peerlog.cli.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.peerlog.cli.output.Failure;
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

  @Mixin FindingsOptions options = new FindingsOptions();

  @Override
  public Integer call() throws IOException {
    List<String> products = parts.stream().distinct().toList();
    if (byProduct && !all) {
      throw Failure.badInput("--by-product goes with --all");
    }
    if (all != products.isEmpty()) {
      throw Failure.badInput("give the parts to audit, or --all, but not both");
    }
    if (options.record != null && products.size() > 1) {
      throw Failure.badInput(
          "a record holds one audit; give --record with one part, or with --all");
    }
    PeerClient peer = options.connect();
    var audits = new ArrayList<AuditResult>();
    if (all) {
      Query form = Query.ofForm(byProduct ? "products" : "portfolio");
      audits.add(options.ask(peer, "All products of " + peer.peer(), form));
    }
    for (String product : products) {
      audits.add(options.ask(peer, product, Query.ofForm("upstream").with("part", product)));
    }
    return options.show(audits, "not certified");
  }
}
