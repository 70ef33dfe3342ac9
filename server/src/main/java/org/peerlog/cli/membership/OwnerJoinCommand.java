package org.peerlog.cli.membership;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.peerlog.cli.access.TokenCommand;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Http;
import org.peerlog.client.PeerClient;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.PinnedKey;
import org.peerlog.peer.trust.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "join",
    description = {
      "For a new peer: sign for its two nodes, wait until they run, and get the first token.",
      "You may stop it while it waits, and run it again later."
    },
    sortOptions = false)
final class OwnerJoinCommand implements Callable<Integer> {
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(90);

  @Parameters(
      index = "0",
      paramLabel = "FOLDER",
      description = "The owner's folder, which this makes.")
  Path folder = Path.of("");

  @Parameters(index = "1", paramLabel = "PEER", description = "The peer's name.")
  String peer = "";

  @Option(
      names = "--primary",
      required = true,
      paramLabel = "REQUEST",
      description = "The request.pem of the node that will take writes and make tokens.")
  Path primary = Path.of("");

  @Option(
      names = "--replica",
      required = true,
      paramLabel = "REQUEST",
      description = "That of the node that will hold the other copy, and can read it all.")
  Path replica = Path.of("");

  @Mixin AuthorityKey authority = new AuthorityKey();

  @Override
  public Integer call() throws InterruptedException {
    String authorityKey = authority.fingerprint();
    var owner = new OwnerFolder(folder);
    Path application = owner.apply(peer, primary, replica);
    Placement placement = owner.placement();
    Screen.say("Primary  " + placement.primary().url() + "  " + placement.primary().key());
    Screen.say("Replica  " + placement.replica().url() + "  " + placement.replica().key());
    Screen.say("Check that those are the keys that the two nodes printed.");
    Screen.say("The owner's key: " + Keys.fingerprint(placement.owner()));
    Screen.say("Back " + folder + " up, and keep it off the nodes.");
    Screen.say(
        ("Next, send %s to the administrator, who runs `peerlog authority admit`, and tell them the"
                + " owner's key by telephone. The file holds no secret.")
            .formatted(application));
    Screen.say("Waiting until both nodes run ...");

    Path trustFile = folder.resolve(NodeFolder.AUTHORITY).toAbsolutePath();
    // The owner has signed for this very key, so it needs no authority's word for it.
    try (HttpClient http = Http.with(PinnedKey.context(placement.primary().key()))) {
      List<URI> address = List.of(URI.create(placement.primary().url()));
      TokenCommand.show(
          Waiting.until(
              () -> {
                var client = new PeerClient(http, address, peer, owner.proof());
                TextFiles.replace(trustFile, fetchTrustFile(client, authorityKey));
                return firstToken(client);
              }));
    }
    Screen.say("Next, set these, and load your facts with `peerlog sync`:");
    Screen.say(
        "  export PEERLOG_PEER=%s PEERLOG_URL=%s,%s PEERLOG_CA=%s PEERLOG_TOKEN=THE-TOKEN"
            .formatted(peer, placement.primary().url(), placement.replica().url(), trustFile));
    return Exit.OK;
  }

  private static JsonNode firstToken(PeerClient primary) throws IOException {
    if (!primary.status().paired()) {
      throw new IOException("the primary runs, but has not met the replica");
    }
    return primary.createToken("owner", "owner", TOKEN_LIFETIME);
  }

  private static String fetchTrustFile(PeerClient primary, String authorityKey) throws IOException {
    String text = primary.getPromptly("/authority").path("ca").asText();
    if (Pem.certificates(text).stream()
        .noneMatch(each -> Keys.fingerprint(each.getPublicKey()).equals(authorityKey))) {
      throw Failure.badInput("the primary has joined another authority than --authority names");
    }
    return text;
  }
}
