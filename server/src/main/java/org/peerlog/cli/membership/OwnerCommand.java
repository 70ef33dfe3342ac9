package org.peerlog.cli.membership;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.access.TokenCommand;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Http;
import org.peerlog.client.PeerClient;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.membership.OwnerChoices;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.KeyHandover;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "owner",
    description = "For a peer's owner: say which nodes may hold it, and get a first token.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = OwnerJoinCommand.class)
public final class OwnerCommand {
  private static final String FOLDER = "The owner's folder, which holds the peer's key.";
  private static final String NODE = " Give the node's request.pem, or its folder.";

  @Command(
      description =
          "Sign a placement of the peer on two or three nodes, for the administrator. This makes"
              + " the folder and its key if they are new.",
      sortOptions = false)
  void place(
      @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Parameters(paramLabel = "PEER", description = "The peer's name.") String peer,
      @Option(
              names = "--primary",
              required = true,
              paramLabel = "NODE",
              description = "The node that will take writes and make tokens." + NODE)
          Path primary,
      @Option(
              names = "--replica",
              required = true,
              paramLabel = "NODE",
              description = "The node that will hold the other copy, and can read it all." + NODE)
          Path replica,
      // It lets writes go on while a replica is down. It is off because it costs a third disk, and
      // a restarted primary waits for both replicas. Use it if writes must not wait for another
      // company's machine. See journal/second-replica.md.
      @Option(
              names = "--second-replica",
              paramLabel = "NODE",
              description =
                  "A third copy, so that writes go on while either replica is down. Repeat it in"
                      + " every placement, or it is dropped."
                      + NODE)
          @Nullable Path secondReplica,
      // It ends every token, even those that a thief has made. It is off because every honest
      // client then needs a new one too. Use it if a primary's key was stolen. Its gain was not
      // measured. See journal/bugs/B78-drop-tokens-keeps-them.md.
      @Option(
              names = "--drop-tokens",
              description =
                  "Have both copies refuse every token that has been made so far. Use it if a"
                      + " primary's key was stolen.")
          boolean dropTokens,
      // It lets writes resume when the former node can't confirm that it has stopped. It is off
      // because a former copy that still runs would answer its own clients from the past. Use it
      // only once that machine is off for good. Its gain was not measured. See
      // journal/bugs/B13-moved-copy-answers-from-the-past.md.
      @Option(
              names = "--former-is-off",
              description =
                  "Vouch that the copy which this replaces is off, and will stay so. Without this,"
                      + " writes wait until its node has confirmed that it stopped.")
          boolean formerIsOff,
      // It lets copies that have restarted serve without a former copy's word on their log. It is
      // off because every write after that place is given up. Use it when a waiting copy's status
      // asks for it, once you have checked the version. See journal/roll-call.md.
      @Option(
              names = "--go-on-from",
              paramLabel = "PLACE",
              converter = PlaceConverter.class,
              description =
                  "Vouch that a log with this place has every write, or give up the later ones."
                      + " A copy that waits for this prints its place in its status.")
          @Nullable LogPlace goOnFrom,
      // It lets an owner move a copy without reaching the one that stays. It is off because writes
      // are lost if that copy is not complete. Use it only after its operator has seen it serve the
      // peer. Its gain was not measured. See journal/bugs/B11-one-admit-takes-both-copies.md.
      @Option(
              names = "--survivor-is-complete",
              description =
                  "Vouch that the copy which stays has the peer's facts and tokens. This is needed"
                      + " only if that copy can't be asked from here, and a step is refused.")
          boolean survivorIsComplete,
      // It keeps the tokens through a move whose last primary never ran. It is off because whoever
      // kept an earlier primary's key could choose the tokens. Use it only in that case, and if no
      // such key is in other hands. Its gain was not measured. See
      // journal/bugs/B73-former-primary-makes-an-owners-token.md.
      @Option(
              names = "--trust-earlier-primaries",
              description =
                  "Vouch that the last primary never ran, so that the new one takes over the tokens"
                      + " of one before it. Whoever kept such a key, and runs the replica, can then"
                      + " choose them.")
          boolean trustEarlierPrimaries) {
    var owner = new OwnerFolder(folder);
    JoinRequest first = request(primary);
    var nodes = new ArrayList<>(List.of(first, request(replica)));
    if (secondReplica != null) {
      nodes.add(request(secondReplica));
    }
    List<Placement.Host> hosts = nodes.stream().map(Placement.Host::of).toList();
    var asked = new ArrayList<>(hosts);
    Optional<Placement> last = owner.lastPlacement();
    last.ifPresent(before -> asked.addAll(before.hosts()));
    CopyCheck.Findings found = CopyCheck.ask(peer, asked);
    if (!dropTokens && !trustEarlierPrimaries) {
      owner.checkTokensCanFollow(first, found.awaitingTakeover());
    }
    var choices =
        new OwnerChoices(
            dropTokens,
            formerIsOff,
            survivorIsComplete,
            trustEarlierPrimaries,
            found.complete(),
            goOnFrom,
            found.lastWriters());
    Placement placement = owner.place(peer, nodes, choices);
    Screen.say("Primary  " + placement.primary().url() + "  " + placement.primary().key());
    hosts.stream()
        .skip(1)
        .forEach(host -> Screen.say("Replica  " + host.url() + "  " + host.key()));
    for (History.FormerCopy copy : placement.history().formerCopies()) {
      if (copy.isOff()) {
        Screen.say("Off      " + copy.host().url() + "  " + copy.host().key());
      }
    }
    if (goOnFrom != null) {
      Screen.say("The peer may go on from version " + goOnFrom.version() + ".");
    }
    List<String> formers = placement.history().formerPrimaries();
    if (!formers.isEmpty()) {
      Screen.say(
          "A new primary may take over, once, the tokens of %s: %s"
              .formatted(
                  trustEarlierPrimaries ? "any of these" : "the last of these that was in force",
                  String.join(", ", formers)));
    }
    if (placement.history().tokensDroppedAtMillis() > 0) {
      var dropped = Instant.ofEpochMilli(placement.history().tokensDroppedAtMillis());
      Screen.say("Tokens are dropped as of the placement of " + dropped + ".");
    }
    warnOfUncheckedWrite(last.orElse(null), placement, found);
    Screen.say("Back " + folder + " up, and keep it off the nodes.");
    Screen.say("The owner's key, for others to compare: " + Keys.fingerprint(placement.owner()));
    Screen.say(
        "Next, send "
            + owner.placementFile()
            + " to the administrator, who runs `peerlog authority place`, or `admit` with any new"
            + " requests. It holds no secret.");
  }

  @Command(
      description =
          "Get an owner's token from the running primary: a first one, or one to replace a lost"
              + " one.",
      sortOptions = false)
  void token(
      @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Option(
              names = "--name",
              defaultValue = "owner",
              paramLabel = "NAME",
              description = "Who will hold it (default: ${DEFAULT-VALUE}).")
          String name,
      @Option(
              names = "--expires",
              paramLabel = "TIME",
              defaultValue = "90d",
              description = "How long it lasts (default: ${DEFAULT-VALUE}).")
          Duration lifetime,
      @Option(
              names = "--ca",
              paramLabel = "FILE",
              defaultValue = "${env:PEERLOG_CA}",
              description = "The consortium's ca.pem. Or set PEERLOG_CA.")
          @Nullable Path authority)
      throws IOException {
    var owner = new OwnerFolder(folder);
    Placement placement = owner.placement();
    List<URI> primary = List.of(URI.create(placement.primary().url()));
    try (HttpClient http = authority == null ? Http.standard() : Http.trusting(authority)) {
      var peer = new PeerClient(http, primary, placement.peer(), owner.proof());
      TokenCommand.show(peer.createToken(name, "owner", lifetime));
      Screen.note("Next, set PEERLOG_TOKEN to it, and run `peerlog status`.");
    }
  }

  private static void warnOfUncheckedWrite(
      @Nullable Placement last, Placement next, CopyCheck.Findings found) {
    if (!(next.history().handover() instanceof KeyHandover keys) || keys.checkedFromMillis() == 0) {
      return;
    }
    // With no word from the primary, this may be a new peer, all of whose writes can be checked.
    boolean isSure =
        found.lastWriters().containsKey(next.primary().key())
            || (last != null && keys.checkedFromMillis() == next.signedAtMillis());
    if (last != null && !last.primary().key().equals(next.primary().key())) {
      Screen.say(
          ("The new primary %s check the peer's last write, and would believe its replica. If the"
                  + " present primary runs, do not send this: first sign for the present nodes,"
                  + " make a write once that is in force, and then sign for the move. Otherwise"
                  + " compare the facts with your own once it serves.")
              .formatted(isSure ? "can't" : "may be unable to"));
    } else if (isSure) {
      Screen.say(
          "A new primary can't check the peer's last write, and would believe its replica. To end"
              + " that, make a write once this placement is in force, and then sign again.");
    }
  }

  static final class PlaceConverter implements ITypeConverter<LogPlace> {
    @Override
    public LogPlace convert(String text) {
      try {
        return LogPlace.parse(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  private static JoinRequest request(Path node) {
    return Files.isDirectory(node)
        ? new MemberFolder(node).lastRequest()
        : TextFiles.parse(node, JoinRequest::read);
  }
}
