package org.peerlog.cli.membership;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.membership.Welcome;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.Keys;
import org.peerlog.server.node.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "join",
    description = {
      "On a new node's machine: ask to join, wait for the reply, and run the node.",
      "You may stop it while it waits, and run it again later."
    },
    sortOptions = false)
public final class JoinCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "The node's folder, which this makes.")
  Path folder = Path.of("");

  @Option(names = "--name", required = true, paramLabel = "NODE", description = "The node's name.")
  String name = "";

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "Where others reach it.")
  String host = "";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "For clients; links use the next one (default: ${DEFAULT-VALUE}).")
  int port = MemberCommand.USUAL_PORT;

  @Option(
      names = "--peers",
      required = true,
      split = ",",
      paramLabel = "PEER",
      description = "All the peers that it may hold a copy of.")
  List<String> peers = List.of();

  @Option(
      names = "--no-start",
      description = "End once the reply is installed, for a service to run the node.")
  boolean onlyInstalls;

  @Mixin AuthorityKey authority = new AuthorityKey();

  @Override
  public Integer call() throws InterruptedException {
    String authorityKey = authority.fingerprint();
    if (Files.exists(folder.resolve(NodeFolder.AUTHORITY))) {
      throw Failure.badInput(
          "%s has joined already. Run it with `peerlog node %s`, or change it with `peerlog member request`"
              .formatted(folder, folder));
    }
    var member = new MemberFolder(folder);
    Path request =
        member.request(Claims.of(name, peers), new Endpoint(host, port, port + 1), false);
    Path reply = folder.resolve(Welcome.FILE);
    Screen.say("The key of " + name + ": " + Keys.fingerprint(member.lastRequest().key()));
    Screen.say(
        "Next, send %s to the peer's owner, who runs `peerlog owner join`. It holds no secret."
            .formatted(request));
    Screen.say("Waiting until you put the administrator's reply at " + reply + " ...");
    var _ =
        Waiting.until(
            () -> {
              if (!Files.exists(reply)) {
                return null;
              }
              var welcome = new Welcome(reply);
              welcome.checkIsFrom(authorityKey);
              return welcome.installIn(member);
            });
    if (onlyInstalls) {
      Screen.say(
          "%s has joined. Next, start it: `systemctl enable --now peerlog@%s`, or `peerlog node %s`."
              .formatted(name, folder.toAbsolutePath().normalize().getFileName(), folder));
    } else {
      Screen.say(
          ("%s has joined, and now starts. Later, start it with `peerlog node %s`. Next, the owner"
                  + " gets a token, once both nodes run.")
              .formatted(name, folder));
      Node.run(folder, null);
    }
    return Exit.OK;
  }
}
