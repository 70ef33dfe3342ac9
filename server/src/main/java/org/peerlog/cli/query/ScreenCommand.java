package org.peerlog.cli.query;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "screen",
    description = "Check products for restricted origins, substances or companies.",
    abbreviateSynopsis = true,
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      FindingsOptions.PASSED, FindingsOptions.FINDINGS, FindingsOptions.INCOMPLETE,
      FindingsOptions.BUSY, FindingsOptions.INVALID, FindingsOptions.OTHER
    },
    footerHeading = "%nExample:%n",
    footer = "  peerlog screen --cluster demo-cluster --at acme origin")
public final class ScreenCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "TOPIC",
      description = "One for which the peer has rows in `restricted`.")
  String topic = "";

  @Parameters(
      index = "1",
      paramLabel = "PART",
      arity = "0..1",
      description = "One of the peer's own parts. Default: all its products.")
  @Nullable String part;

  @Mixin FindingsOptions options = new FindingsOptions();

  @Override
  public Integer call() throws IOException {
    PeerClient peer = options.connect();
    Query form = Query.ofForm("screen").with("topic", topic);
    AuditResult result =
        part == null
            ? options.ask(peer, "All products of " + peer.peer(), form)
            : options.ask(peer, part, form.with("part", part));
    return options.show(List.of(result), "restricted, undeclared or unknown");
  }
}
