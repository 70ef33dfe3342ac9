package org.peerlog.peer.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.trust.AuthorityChain;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.SignedDirectory;

/** The administrator's whole reply to some nodes' requests, in one file. */
public final class Welcome {
  public static final String FILE = "welcome.txt";

  private final Path file;
  private final Bundle bundle;

  public Welcome(Path file) {
    this.file = file;
    this.bundle = Bundle.read(Bundle.Kind.WELCOME, file);
  }

  /** Writes it for nodes that have just been admitted, in a folder named after the first. */
  public static Path write(AuthorityFolder admin, List<String> nodes) throws IOException {
    var files = new LinkedHashMap<String, String>();
    files.put(NodeFolder.AUTHORITY, TextFiles.read(admin.certificateFile()));
    files.put(NodeFolder.DIRECTORY, TextFiles.read(admin.directoryFile()));
    nodes.forEach(node -> files.put(certificateOf(node), TextFiles.read(admin.issuedFile(node))));
    Path folder = admin.directoryFile().resolveSibling("replies").resolve(nodes.getFirst());
    Durable.createFolder(folder);
    Path file = folder.resolve(FILE);
    TextFiles.replace(file, new Bundle(files).text(Bundle.Kind.WELCOME));
    return file;
  }

  /** Refuses a reply that names any authority but the one with this key, and its former keys. */
  public void checkIsFrom(String authorityKey) {
    String trusted = part(NodeFolder.AUTHORITY);
    AuthorityChain chain =
        SignedDirectory.verify(part(NodeFolder.DIRECTORY), Pem.certificate(trusted)).authorities();
    List<X509Certificate> named = Pem.certificates(trusted);
    if (!Keys.fingerprint(chain.latest().getPublicKey()).equals(authorityKey)
        || !named.stream().allMatch(chain::includes)) {
      throw new ConfigException(
          file
              + " is not from the authority that --authority names. Ask the administrator by"
              + " telephone");
    }
  }

  public MemberFolder.Installed installIn(MemberFolder member) throws IOException {
    String node = member.lastRequest().claims().node();
    var parts = new ArrayList<Path>();
    try {
      for (String name : List.of(NodeFolder.AUTHORITY, NodeFolder.DIRECTORY, certificateOf(node))) {
        String text = part(name);
        parts.add(Files.createTempFile("welcome-", "-" + name));
        Files.writeString(parts.getLast(), text);
      }
      return member.install(parts);
    } finally {
      for (Path part : parts) {
        Files.delete(part);
      }
    }
  }

  private String part(String name) {
    String text = bundle.files().get(name);
    if (text == null) {
      throw new ConfigException(file + " has no " + name + ", so it is the reply for other nodes");
    }
    return text;
  }

  private static String certificateOf(String node) {
    return "certificate-of-" + node + ".pem";
  }
}
