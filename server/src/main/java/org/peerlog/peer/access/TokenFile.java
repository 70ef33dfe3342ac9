package org.peerlog.peer.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.trust.Keys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One peer's hashed tokens, in a file that only its owner can read and that is replaced whole. A
 * damaged file counts as a missing one, so the peer's other copy supplies its tokens again.
 */
public final class TokenFile {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
  private static final String SIGNED = ".signed";
  private static final Pattern FILE_NAME =
      Pattern.compile("(.+)\\.json(?:\\.(\\d{1,18}))?(?:\\.[a-z-]+)?");
  private static final Pattern HEARD = Pattern.compile("(\\d{1,18}) ?([0-9a-f]{64}|)");
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /**
   * @param sha256 of the tokens as JSON, since a flipped bit can leave a token that looks sound
   */
  private record Contents(List<Token> tokens, String sha256) {
    static Contents of(List<Token> tokens) throws JsonProcessingException {
      return new Contents(tokens, Keys.sha256(JSON.writeValueAsBytes(tokens)));
    }
  }

  private final Path path;

  /** See {@link SignedTokens#subject}. */
  private final String subject;

  private TokenFile(Path path, String subject) {
    this.subject = subject;
    this.path = path;
  }

  /** The file for {@code peer} under a node's folder, or under its data folder. */
  public static TokenFile of(Path folder, String peer) {
    return new TokenFile(folder.resolve("tokens").resolve(peer + ".json"), peer);
  }

  /** Which peer's tokens a file has, and from which time. */
  record Name(String peer, long droppedAtMillis) {
    TokenFile in(Path folder) {
      return of(folder, peer).since(droppedAtMillis);
    }
  }

  /** Of all tokens and revocations under these folders. */
  static List<Name> namesIn(Path... folders) {
    return Stream.of(folders)
        .flatMap(folder -> Stream.ofNullable(folder.resolve("tokens").toFile().list()))
        .flatMap(Stream::of)
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new Name(name.group(1), name.group(2) == null ? 0 : Long.parseLong(name.group(2))))
        .distinct()
        .toList();
  }

  /** Once an owner has dropped a peer's tokens, those that it makes have a file of their own. */
  TokenFile since(long droppedAtMillis) {
    return droppedAtMillis == 0
        ? this
        : new TokenFile(
            path.resolveSibling(path.getFileName() + "." + droppedAtMillis),
            SignedTokens.subject(subject, droppedAtMillis));
  }

  boolean exists() {
    return Files.exists(path);
  }

  /** The time of the placement under which a {@link Takeover} was last marked here, or -1. */
  long readTakeover() throws IOException {
    return readTime(takeoverPath());
  }

  /** Null if there is none, or it is damaged. */
  FormerReplicas.@Nullable Mark readHeard() throws IOException {
    Matcher mark = HEARD.matcher(readLine(heardPath()));
    return mark.matches()
        ? new FormerReplicas.Mark(Long.parseLong(mark.group(1)), mark.group(2))
        : null;
  }

  void writeHeard(FormerReplicas.Mark mark) throws IOException {
    String line = mark.placedAtMillis() + " " + mark.partner() + "\n";
    replace(heardPath(), line.getBytes(ISO_8859_1));
  }

  private Path heardPath() {
    return path.resolveSibling(path.getFileName() + ".heard");
  }

  private static String readLine(Path file) throws IOException {
    return Files.exists(file) ? Files.readString(file, ISO_8859_1).strip() : "";
  }

  private static long readTime(Path file) throws IOException {
    String text = readLine(file);
    return text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
  }

  void writeTakeover(long placementMillis) throws IOException {
    replace(takeoverPath(), (placementMillis + "\n").getBytes(ISO_8859_1));
  }

  private Path takeoverPath() {
    return path.resolveSibling(path.getFileName() + ".taken-over");
  }

  /** Whether this node has seen another primary since it last finished a {@link Takeover}. */
  boolean isDeposed() {
    return Files.exists(deposedPath());
  }

  void writeDeposed() throws IOException {
    replace(deposedPath(), new byte[0]);
  }

  void deleteDeposed() throws IOException {
    if (Files.deleteIfExists(deposedPath())) {
      Durable.sync(path.toAbsolutePath().resolveSibling(""));
    }
  }

  private Path deposedPath() {
    return path.resolveSibling(path.getFileName() + ".deposed");
  }

  /**
   * The hashes that {@link #writeRevoked} last saved. A damaged line is left out. Another member
   * may have chosen them to collide, which makes an immutable set take quadratic time.
   */
  Set<String> readRevoked() throws IOException {
    Path file = revokedPath();
    return Files.exists(file)
        ? new HashSet<>(
            Files.readAllLines(file, ISO_8859_1).stream().filter(Token::isHash).toList())
        : Set.of();
  }

  void writeRevoked(Set<String> hashes) throws IOException {
    replace(revokedPath(), String.join("\n", new TreeSet<>(hashes)).getBytes(ISO_8859_1));
  }

  private Path revokedPath() {
    return path.resolveSibling(path.getFileName() + ".revoked");
  }

  boolean hasSigned() {
    return Files.exists(signedPath());
  }

  void deleteSigned() throws IOException {
    Files.deleteIfExists(signedPath());
  }

  public void add(Token token) throws IOException {
    var tokens = new ArrayList<>(read());
    tokens.add(token);
    write(tokens);
  }

  /** Empty if there is no such file, or it is damaged. */
  List<Token> read() throws IOException {
    if (Files.notExists(path)) {
      return List.of();
    }
    byte[] bytes = Files.readAllBytes(path);
    try {
      JsonNode fields = JSON.readTree(bytes);
      if (fields.size() == 1 && fields.path("tokens").isArray()) {
        // Beside store format 1, the file had no checksum. Damage does not remove one so cleanly.
        return List.of(JSON.treeToValue(fields.get("tokens"), Token[].class));
      }
      Contents saved = JSON.readValue(bytes, Contents.class);
      if (saved.equals(Contents.of(saved.tokens()))) {
        return saved.tokens();
      }
    } catch (IOException e) {
      LOG.debug("{} can't be parsed", path, e);
    }
    LOG.warn("{} is damaged, and is ignored; the other copy will supply the tokens", path);
    return List.of();
  }

  public void write(Collection<Token> tokens) throws IOException {
    replace(
        path,
        JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(Contents.of(List.copyOf(tokens))));
  }

  /** The primary's list, which a replica keeps beside its own. Null if there is none. */
  @Nullable SignedTokens readSigned() throws IOException {
    return readList(signedPath(), _ -> true);
  }

  /**
   * The same, if it is to stand in for the other file's, which is damaged or an earlier one.
   *
   * @param revoked the hashes that this copy holds revoked. A damaged list may have had them all.
   */
  @Nullable SignedTokens readSignedInPlaceOf(
      TokenFile other, List<String> revoked, List<String> lastPrimaries) throws IOException {
    if (!Files.exists(other.signedPath()) || !(readSound() instanceof SignedTokens list)) {
      return null;
    }
    SignedTokens others = other.readSound();
    if (others == null) {
      var hashes = new HashSet<>(revoked);
      return list.tokens().stream()
              .anyMatch(token -> !token.revoked() && hashes.contains(token.sha256()))
          ? null
          : list;
    }
    return list.isLaterThan(others, lastPrimaries) ? list : null;
  }

  @Nullable SignedTokens readSound() throws IOException {
    return readSigned() instanceof SignedTokens list
            && list.isSignedByOneOf(List.of(Keys.sha256(list.signer())), subject)
        ? list
        : null;
  }

  /**
   * What a dismissed primary had revoked, which the replica keeps for the next one. Null unless it
   * was saved in this term: the same key may have been the primary again since, and revoked more.
   */
  @Nullable SignedTokens readFarewell(String term) throws IOException {
    return readList(farewellPath(), rest -> rest.remaining() > 0 && rest.getString().equals(term));
  }

  void writeFarewell(SignedTokens revoked, String term) throws IOException {
    replace(farewellPath(), revoked.encode(new ByteWriter(256)).putString(term).toArray());
  }

  private Path farewellPath() {
    return path.resolveSibling(path.getFileName() + ".farewell");
  }

  private static @Nullable SignedTokens readList(Path file, Predicate<ByteReader> acceptsRest)
      throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    try {
      var in = new ByteReader(Files.readAllBytes(file));
      SignedTokens list = SignedTokens.decode(in);
      return acceptsRest.test(in) ? list : null;
    } catch (MalformedException e) {
      LOG.warn("{} is damaged, and is ignored; it will be sent again", file);
      return null;
    }
  }

  void writeSigned(SignedTokens list) throws IOException {
    replace(signedPath(), list.encode(new ByteWriter(256)).toArray());
  }

  private Path signedPath() {
    return path.resolveSibling(path.getFileName() + SIGNED);
  }

  private static void replace(Path file, byte[] bytes) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    Durable.createFolder(folder);
    // A process that was killed, or an earlier release, may have made the folder and not synced it.
    Durable.sync(folder.resolveSibling(""));
    Path draft = Files.createTempFile(folder, "draft", null); // Readable only by its owner.
    Files.write(draft, bytes);
    Durable.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    Durable.sync(folder);
  }
}
