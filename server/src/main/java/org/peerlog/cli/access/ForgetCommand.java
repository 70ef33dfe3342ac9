package org.peerlog.cli.access;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "forget",
    description = {
      "Make a peer's earlier versions unreadable, for good.",
      "Use it after removing what was loaded by mistake, which --as-of could otherwise still read."
          + " Audit records that rest on those versions can't be run again."
    },
    abbreviateSynopsis = true,
    sortOptions = false)
public final class ForgetCommand implements Callable<Integer> {
  @Option(
      names = "--before",
      required = true,
      paramLabel = "VERSION",
      description = "The oldest version to keep, such as the one that the removal made.")
  long before;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    peer.forget(before);
    Screen.say(
        "Both copies of %s have forgotten the versions before %d.".formatted(peer.peer(), before));
    return Exit.OK;
  }
}
