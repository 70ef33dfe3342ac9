package org.peerlog.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Tokens;
import org.peerlog.peer.access.RevokingForm;
import org.peerlog.peer.access.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Make, list or revoke a peer's tokens.",
    synopsisSubcommandLabel = "COMMAND")
public final class TokenCommand {
  @Command(
      description = "Make a token, and print its secret, which is never shown again.",
      abbreviateSynopsis = true,
      sortOptions = false)
  void create(
      @Parameters(
              paramLabel = "NAME",
              description = "Who will hold it. Each member that its queries reach sees this name.")
          String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              defaultValue = "auditor",
              description =
                  "auditor (the default), loader or owner. A loader may only load, sync and"
                      + " import.")
          Role role,
      @Option(
              names = "--expires",
              paramLabel = "TIME",
              defaultValue = "90d",
              description = "How long it lasts; 90d by default.")
          Duration lifetime,
      @Mixin Target target)
      throws IOException {
    show(target.connect().createToken(name, role.code(), lifetime));
  }

  /** Prints a new token's secret, and notes the rest. */
  public static void show(JsonNode token) {
    Screen.say(token.path("token").asText());
    Screen.note(
        "That token has the role %s and the name %s, and lasts until %s. Its id, for revoking it, is %s."
            .formatted(
                token.path("role").asText(),
                token.path("name").asText(),
                token.path("expires").asText(),
                token.path("id").asText()));
  }

  @Command(
      description = "List the tokens, without their secrets.",
      abbreviateSynopsis = true,
      sortOptions = false)
  void list(@Mixin Target target) throws IOException {
    var rows = new ArrayList<List<String>>();
    for (JsonNode token : target.connect().get("/tokens").path("tokens")) {
      rows.add(
          List.of(
              token.path("id").asText(),
              token.path("name").asText(),
              token.path("role").asText(),
              token.path("revoked").asBoolean()
                  ? "revoked"
                  : token.path("expires").asText("never")));
    }
    Table.print(Screen.OUT, List.of("Id", "Name", "Role", "Expires"), rows);
  }

  @Command(
      description = "Revoke a token at every copy.",
      abbreviateSynopsis = true,
      sortOptions = false)
  void revoke(
      @Parameters(paramLabel = "ID", description = "As listed, or the token itself.") String id,
      @Mixin Target target)
      throws IOException {
    PeerClient peer = target.connect();
    try {
      JsonNode token = peer.revokeToken(id);
      Screen.say("Revoked the token of " + Screen.harmless(token.path("name").asText()) + ".");
    } catch (IOException e) {
      if (e instanceof RefusedException refused && refused.status() < 500) {
        throw e;
      }
      PeerClient forReplicas =
          target.connectWith(token -> RevokingForm.of(token).orElse(Tokens.readOnly(token)));
      var report = new StringJoiner("; ").add(e.getMessage());
      for (URI node : forReplicas.nodes()) {
        report.add(node + tellReplica(forReplicas.at(node), id));
      }
      throw new IOException(report.toString(), e);
    }
  }

  /** Returns what came of it, in words that follow the copy's address. */
  private static String tellReplica(PeerClient copy, String id) {
    try {
      copy.revokeToken(id);
      return " claims to speak for every copy, which it can't";
    } catch (IOException e) {
      if (String.valueOf(e.getMessage()).contains(PeerClient.REVOKED_AT_REPLICA)) {
        return " has been told, and refuses the token";
      }
      return e instanceof RefusedException refused && refused.status() == 403
          ? " is the primary, or your token is not an owner's"
          : " could NOT be told";
    }
  }
}
