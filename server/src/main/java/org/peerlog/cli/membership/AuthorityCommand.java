package org.peerlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.membership.Allowance;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.membership.Bundle;
import org.peerlog.peer.membership.Welcome;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "authority",
    description = "For the consortium's administrator: admit, place and remove members.",
    synopsisSubcommandLabel = "COMMAND")
public final class AuthorityCommand {
  private static final String FOLDER = "The authority's folder.";
  private static final int LONGEST_DAYS = 825;

  /** What every command that signs a directory takes. */
  static final class Signing {
    // It lets a folder that was moved or restored sign, and a placement follow one that was given
    // up. It is off because a forgotten move can lose writes and revocations. Use it once you have
    // compared the serial with a running node's. See journal/stale-authority.md.
    @Option(
        names = "--directory-is-latest",
        description =
            "Vouch that no node has a later directory than this folder. This is needed only if a"
                + " step is refused.")
    boolean isLatest;

    AuthorityFolder open(Path folder) {
      var admin = AuthorityFolder.open(folder);
      return isLatest ? admin.vouchedToBeLatest() : admin;
    }
  }

  @Command(
      description = "Found a consortium: make its key, its certificate and an empty directory.")
  void init(@Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder) {
    var admin = AuthorityFolder.create(folder);
    Screen.say("Founded a consortium in " + folder + ". Back the folder up, and keep it offline.");
    Screen.say("Its key, for members to compare: " + fingerprint(admin));
    Screen.say("Next, tell that key to each new member, who runs `peerlog join` on two machines.");
  }

  @Command(
      name = "browser-ca",
      description =
          "Print a certificate for a peer's auditors to import into their browsers. Unlike ca.pem,"
              + " it vouches for that peer's two hosts and for no other site.")
  void browserCa(
      @Parameters(index = "0", paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Parameters(index = "1", paramLabel = "PEER", description = "Whose console they use.")
          String peer) {
    Screen.OUT.print(Pem.of(AuthorityFolder.open(folder).certificateForBrowsers(peer)));
  }

  @Command(
      description = "Sign nodes' requests: to join, to move, to renew, or to hold more peers.",
      sortOptions = false)
  void admit(
      @Parameters(index = "0", paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "FILE",
              description =
                  "An application from `peerlog owner join`, a request from `peerlog member"
                      + " request`, or a placement from `peerlog owner place`. A new key or address"
                      + " for a node needs one for each of its peers.")
          List<Path> files,
      // It lets a new machine or key take a listed node's name. It is off because an applicant
      // could otherwise displace another member's node. Use it once that node's operator has
      // confirmed the request. Its gain was not measured. See
      // journal/bugs/B14-replaced-machine-serves-on.md.
      @Option(names = "--replace", description = "Let a listed node have a new key.")
          boolean replace,
      // It lets two nodes run under one host name. It is off because the newcomer's certificate is
      // then good for the other's host. Use it if that host's operator agrees. Its gain was not
      // measured. See journal/authority.md.
      @Option(
              names = "--shared-host",
              description = "Let a node have the host name of another, whose operator agrees.")
          boolean sharedHost,
      @Option(
              names = "--days",
              defaultValue = "730",
              paramLabel = "N",
              description = "How long the certificates last (default: ${DEFAULT-VALUE}).")
          int days,
      @Mixin Signing signing)
      throws IOException {
    if (days < 1 || days > LONGEST_DAYS) {
      throw Failure.badInput(
          "--days must be from 1 to " + LONGEST_DAYS + ", which browsers accept");
    }
    var admin = signing.open(folder);
    long before = admin.directory().serial();
    var requests = new ArrayList<JoinRequest>();
    var placements = new ArrayList<Placement>();
    for (Path file : files) {
      if (Bundle.isOne(file)) {
        for (String part : Bundle.read(Bundle.Kind.APPLICATION, file).files().values()) {
          if (Placement.looksLikeOne(part)) {
            placements.add(Placement.read(part));
          } else {
            requests.add(JoinRequest.read(part));
          }
        }
      } else if (Placement.looksLikeOne(TextFiles.read(file))) {
        placements.add(TextFiles.parse(file, Placement::read));
      } else {
        requests.add(TextFiles.parse(file, JoinRequest::read));
      }
    }
    var allowed = EnumSet.noneOf(Allowance.class);
    if (replace) {
      allowed.add(Allowance.NEW_KEY);
    }
    if (sharedHost) {
      allowed.add(Allowance.SHARED_HOST);
    }
    admin.admit(requests, placements, allowed, Duration.ofDays(days));
    placements.forEach(AuthorityCommand::placed);
    for (JoinRequest request : requests) {
      String node = request.claims().node();
      Screen.say(
          "Node %s at %s may speak for %s.%n  key          %s%n  certificate  %s"
              .formatted(
                  node,
                  request.endpoint().url(),
                  request.claims().peers(),
                  Keys.fingerprint(request.key()),
                  admin.issuedFile(node)));
    }
    if (requests.isEmpty()) {
      published(admin, before);
      return;
    }
    Path welcome =
        Welcome.write(admin, requests.stream().map(each -> each.claims().node()).toList());
    published(admin, before, "");
    Screen.say(
        ("Next, send %s to whoever runs each of these nodes. They put it in the node's folder if"
                + " `peerlog join` is waiting there, or else give it to `peerlog member install`.")
            .formatted(welcome));
  }

  @Command(description = "Add a peer, or move one of its copies.", sortOptions = false)
  void place(
      @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Parameters(paramLabel = "PLACEMENT", description = "A file from `peerlog owner place`.")
          Path file,
      // It lets an owner who has lost its key carry on. It is off because it gives the peer to
      // whoever holds the new key. Use it once the owner has confirmed that key by other means. Its
      // gain was not measured. See journal/bugs/B89-rejoining-member-cuts-off-others.md.
      @Option(names = "--new-owner", description = "Let a listed peer have a new owner's key.")
          boolean newOwner,
      @Mixin Signing signing) {
    var admin = signing.open(folder);
    long before = admin.directory().serial();
    Placement placement = TextFiles.parse(file, Placement::read);
    admin.place(placement, newOwner);
    placed(placement);
    published(admin, before);
  }

  @Command(
      description =
          "Remove a peer with its present and former nodes that hold no other, or an empty node.")
  void remove(
      @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Option(names = "--peer", paramLabel = "PEER", description = "The peer to remove.")
          @Nullable String peer,
      @Option(names = "--node", paramLabel = "NODE", description = "The node to remove.")
          @Nullable String node,
      @Mixin Signing signing) {
    var admin = signing.open(folder);
    Register before = admin.directory().register();
    if (peer != null && node == null) {
      admin.removePeer(peer);
    } else if (node != null && peer == null) {
      admin.removeNode(node);
    } else {
      throw Failure.badInput("say what to remove: either --peer or --node");
    }
    Register after = admin.directory().register();
    before.nodes().stream()
        .filter(old -> !after.nodes().contains(old))
        .forEach(gone -> Screen.say("Node " + gone.address().name() + " is removed."));
    published(admin, before.serial());
  }

  @Command(
      description =
          "Change the authority's key, and issue every certificate again. The former key's are"
              + " believed until `retire`.")
  void rotate(
      @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Mixin Signing signing) {
    var admin = signing.open(folder);
    long before = admin.directory().serial();
    admin.rotateKey();
    Screen.say(
        "The new key, for members to compare: "
            + fingerprint(admin)
            + ". Back "
            + folder
            + " up again.");
    published(admin, before);
    Screen.say(
        "Then have each member give ca.pem to its clients, and install its new certificate from"
            + " issued/. When all have, run `peerlog authority retire`.");
  }

  @Command(
      description =
          "Finish a rotation. A node that still has a certificate from the former key is cut off.")
  void retire(
      @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
      @Mixin Signing signing) {
    var admin = signing.open(folder);
    long before = admin.directory().serial();
    admin.retireFormerKey();
    published(admin, before);
  }

  @Command(description = "List the nodes, their peers, and when their certificates expire.")
  void show(@Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder) {
    var admin = AuthorityFolder.open(folder);
    Register register = admin.directory().register();
    Screen.say("Directory " + register.serial() + ", signed by the key " + fingerprint(admin));
    Table.print(
        Screen.OUT,
        List.of("node", "url", "link port", "expires", "peers"),
        register.nodes().stream().map(node -> row(admin, register, node.address())).toList());
  }

  private static List<Object> row(AuthorityFolder admin, Register register, NodeAddress node) {
    var expiry = admin.issued(node.name()).getNotAfter().toInstant().atOffset(ZoneOffset.UTC);
    List<String> peers =
        register.peers().stream()
            .filter(peer -> peer.livesOn(node.id()))
            .map(peer -> peer.name() + (peer.primary() == node.id() ? "" : " (replica)"))
            .toList();
    return List.of(
        node.name(), node.url(), node.linkPort(), expiry.toLocalDate(), String.join(", ", peers));
  }

  private static void placed(Placement placement) {
    Screen.say(
        "Peer %s has its primary at %s and its replica at %s.%n  owner's key  %s"
            .formatted(
                placement.peer(),
                placement.primary().url(),
                placement.replica().url()
                    + (placement.secondReplica() instanceof Placement.Host second
                        ? ", with a second at " + second.url()
                        : ""),
                Keys.fingerprint(placement.owner())));
  }

  private static void published(AuthorityFolder admin, long before) {
    published(
        admin,
        before,
        "Next, send the directory to any one running member, who runs `peerlog member install`. Its"
            + " node passes it on.");
  }

  /**
   * @param nextStep said only if the directory has changed
   */
  private static void published(AuthorityFolder admin, long before, String nextStep) {
    long serial = admin.directory().serial();
    Screen.say(
        serial == before
            ? "The directory is unchanged."
            : "Signed directory %d: %s".formatted(serial, admin.directoryFile()));
    if (serial != before
        && !TextFiles.read(admin.certificateFile()).equals(Pem.of(admin.certificate()))) {
      Screen.say(
          "Clients need the latest "
              + admin.certificateFile()
              + ", which also says which nodes they must no longer trust.");
    }
    if (serial != before && !nextStep.isEmpty()) {
      Screen.say(nextStep);
    }
  }

  private static String fingerprint(AuthorityFolder admin) {
    return Keys.fingerprint(admin.certificate().getPublicKey());
  }
}
