package org.peerlog.cli.query;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import picocli.CommandLine.Option;

/** How long a question may take, and which versions and which day it is about. */
final class TimeOptions {
  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      order = 11,
      description = "How long to wait for other peers, such as 10s. Default: 30s.")
  Duration deadline = Query.DEFAULT_DEADLINE;

  @Option(
      names = "--as-of",
      paramLabel = "PEER=VERSION",
      split = ",",
      hideParamSyntax = true,
      order = 12,
      description = "Read these peers at past versions, such as acme=7,smelt=4.")
  Map<String, Long> versions = new LinkedHashMap<>();

  @Option(
      names = "--epochs",
      paramLabel = "PEER=EPOCH",
      split = ",",
      hideParamSyntax = true,
      order = 12,
      description = "With --as-of: the epochs that a verdict gave those versions.")
  Map<String, String> epochs = new LinkedHashMap<>();

  @Option(
      names = "--today",
      paramLabel = "DATE",
      order = 13,
      description = "Ask as if on this day, such as 2027-04-04. Default: the peer's date in UTC.")
  @Nullable String today;

  @Option(
      names = "--fresh",
      order = 14,
      description = "Fetch everything again, and use nothing that the node has kept.")
  boolean fresh;

  /** With a misspelt name, the peer that was meant would be read at its latest version. */
  void checkMembers(PeerClient peer) throws IOException {
    List<String> members = versions.isEmpty() ? List.of() : peer.members();
    for (String name : versions.keySet()) {
      if (!members.contains(name)) {
        throw Failure.badInput(
            "--as-of names '%s', which %s does not know as a member".formatted(name, peer.peer()));
      }
    }
  }

  Query applyTo(Query query) {
    return query
        .within(deadline)
        .asOf(versions, epochs)
        .fresh(fresh)
        .on(today == null ? null : QueryOptions.date(today));
  }
}
