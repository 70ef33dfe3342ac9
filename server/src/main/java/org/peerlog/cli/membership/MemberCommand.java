package org.peerlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.membership.Bundle;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.membership.Welcome;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.server.node.KeyTakeover;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "member",
    description = "For a member: ask to join, and install the administrator's reply.",
    synopsisSubcommandLabel = "COMMAND")
public final class MemberCommand {
  private static final String FOLDER = "The node's folder.";
  static final int USUAL_PORT = 7400;

  @Command(
      description =
          "Write a request for the administrator, making the node's folder and key if they are"
              + " new. Options left out keep their values, so with none it asks for a renewal.",
      sortOptions = false)
  void request(
      @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Option(names = "--name", paramLabel = "NODE", description = "The node's name.")
          @Nullable String name,
      @Option(names = "--host", paramLabel = "HOST", description = "Where others reach it.")
          @Nullable String host,
      @Option(
              names = "--port",
              paramLabel = "PORT",
              description = "For clients; links use the next one (default: 7400).")
          @Nullable Integer port,
      @Option(
              names = "--peers",
              split = ",",
              paramLabel = "PEER",
              description = "All the peers that it may hold a copy of.")
          @Nullable List<String> peers,
      // It retires a node's key. It is off because a renewal needs no new key, and a new one needs
      // a placement from the owner of each of the node's peers. Use it if the key may have leaked.
      // Its gain was not measured. See journal/bugs/B100-new-key-as-root-cuts-off-the-node.md.
      @Option(names = "--new-key", description = "Change its key once the reply is installed.")
          boolean newKey) {
    var member = new MemberFolder(folder);
    Optional<JoinRequest> now = member.standing();
    Claims claims =
        Claims.of(
            or(name, now.map(was -> was.claims().node()), "--name"),
            or(peers, now.map(was -> List.copyOf(was.claims().peers())), "--peers"));
    int first = port != null ? port : now.map(was -> was.endpoint().httpPort()).orElse(USUAL_PORT);
    var endpoint =
        new Endpoint(or(host, now.map(was -> was.endpoint().host()), "--host"), first, first + 1);
    Path request = member.request(claims, endpoint, newKey);
    Screen.say(
        "Its key, for the administrator to compare: "
            + Keys.fingerprint(TextFiles.parse(request, JoinRequest::read).key()));
    Screen.say(
        "Next, send "
            + request
            + " to the administrator, who runs `peerlog authority admit`. If the node, its address,"
            + " its key or its peers are new, send it to each peer's owner first, for `peerlog"
            + " owner place`. It holds no secret.");
  }

  @Command(description = "Check and install what the administrator sent. The node may be running.")
  void install(
      @Parameters(index = "0", paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "FILE",
              description =
                  "The administrator's welcome.txt, or any of ca.pem, directory.txt and this node's"
                      + " certificate.")
          List<Path> files)
      throws IOException {
    var member = new MemberFolder(folder);
    Optional<String> formerKey = member.keyFingerprint();
    MemberFolder.Installed installed =
        files.size() == 1 && Bundle.isOne(files.getFirst())
            ? new Welcome(files.getFirst()).installIn(member)
            : member.install(files);
    Screen.say(
        "Node %s has directory %d, and a certificate until %s."
            .formatted(
                Claims.of(installed.certificate()).node(),
                installed.directory().serial(),
                installed.certificate().getNotAfter().toInstant()));
    Screen.say(
        "The authority's key, to compare with the administrator: "
            + Keys.fingerprint(installed.authority().getPublicKey()));
    Screen.say("Next, start the node with `peerlog node " + folder + "`, unless it is running.");
    String key = Keys.fingerprint(installed.certificate().getPublicKey());
    if (!formerKey.orElse(key).equals(key)) {
      for (String peer :
          KeyTakeover.await(folder, key, Claims.of(installed.certificate()).peers())) {
        Screen.say(
            "Its copy of %s has not taken the new key while serving. Run `peerlog status` before any restart."
                .formatted(peer));
      }
    }
  }

  private static <T> T or(@Nullable T given, Optional<T> before, String option) {
    return given != null
        ? given
        : before.orElseThrow(() -> Failure.badInput("a node's first request needs " + option));
  }
}
