package org.peerlog.cli.query;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "recalls",
    description = "List the lots that contain a suspect lot, and whom to tell.",
    abbreviateSynopsis = true,
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      FindingsOptions.PASSED, FindingsOptions.FINDINGS, FindingsOptions.INCOMPLETE,
      FindingsOptions.BUSY, FindingsOptions.INVALID, FindingsOptions.OTHER
    },
    footerHeading = "%nExample:%n",
    footer = "  peerlog recalls --cluster demo-cluster --at acme K-7731 SN-101")
public final class RecallsCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "PART",
      arity = "0..1",
      description = "One of the peer's own parts. Default: all that it has shipped or made.")
  @Nullable String part;

  @Parameters(
      index = "1",
      paramLabel = "LOT",
      arity = "0..1",
      description = "That part's lot or serial number, or * for any.")
  @Nullable String lot;

  @Mixin FindingsOptions options = new FindingsOptions();

  @Override
  public Integer call() throws IOException {
    if (part != null && lot == null) {
      throw Failure.badInput("give the part's lot too, or '*' for any");
    }
    PeerClient peer = options.connect();
    Query form = Query.ofForm("recalls");
    AuditResult result =
        part == null || lot == null
            ? options.ask(peer, "All lots of " + peer.peer(), form)
            : options.ask(
                peer, "Lot " + lot + " of " + part, form.with("part", part).with("lot", lot));
    return options.show(List.of(result), "affected or unknown");
  }
}
