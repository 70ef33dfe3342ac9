package org.peerlog.peer.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.Key;
import java.security.interfaces.RSAKey;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Http;
import org.peerlog.client.Tokens;
import org.peerlog.datalog.value.SizeLimits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's own identity provider, whose signed JWTs make their holders auditors at that member's
 * peer, if they have the claims that the member requires. Only public-key signatures count, so
 * nothing that this node holds can forge one.
 */
public final class IdentityProvider {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityProvider.class);
  private static final String OUT_OF_REACH = "the identity provider's keys are out of reach";
  private static final int FETCH_TIMEOUT_MILLIS = 3000;

  /** How far the provider's clock may be ahead. An expiry has no such leeway. */
  private static final int LEEWAY_SECONDS = 120;

  /** These claims hold several values in one text, with spaces between. */
  private static final Set<List<String>> SCOPES = Set.of(List.of("scope"), List.of("scp"));

  /** RFC 7518, section 3.3. */
  private static final int LEAST_RSA_BITS = 2048;

  private static final int MAX_KEY_SET_BYTES = 1 << 20;
  private static final int MAX_NAME_BYTES = SizeLimits.NAME_BYTES - "jwt:".length();

  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private final String nameClaim;
  private final Map<List<String>, String> required;
  private final Aliases aliases = new Aliases();

  /** Whether the last try to fetch the keys failed. */
  private volatile boolean isOutOfReach;

  /**
   * By the JWT's hash. A signature costs as much as a small query, so it is checked once a minute.
   */
  private final Cache<String, Verified> verified =
      Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofMinutes(1)).build();

  private record Verified(Caller caller, long expiresAtMillis) {}

  /**
   * @param keys a JWK set: a file, read now, or a URL, fetched when needed and as keys rotate
   * @param nameClaim the claim that names the auditor
   * @param required by the path to each claim, a value that it must be or contain
   */
  public IdentityProvider(
      String issuer,
      String audience,
      URI keys,
      String nameClaim,
      Map<List<String>, String> required)
      throws IOException {
    this.nameClaim = nameClaim;
    this.required = required;
    var algorithms = new HashSet<JWSAlgorithm>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    var selector = new JWSVerificationKeySelector<>(algorithms, source(keys));
    processor.setJWSKeySelector(
        (header, context) -> strong(selector.selectJWSKeys(header, context)));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    var claims =
        new DefaultJWTClaimsVerifier<SecurityContext>(
            audience,
            new JWTClaimsSet.Builder().issuer(issuer).build(),
            new HashSet<>(List.of("exp", nameClaim)));
    claims.setMaxClockSkew(LEEWAY_SECONDS);
    processor.setJWTClaimsSetVerifier(claims);
  }

  public static boolean looksLikeJwt(String secret) {
    return !secret.startsWith(Tokens.PREFIX) && secret.indexOf('.') > 0;
  }

  /** The holder of a JWT that was verified just now and is still live, or null. Never blocks. */
  public @Nullable Caller recognise(String jwt, long nowMillis) {
    Verified known = verified.getIfPresent(Token.hash(jwt));
    return known != null && nowMillis < known.expiresAtMillis() ? known.caller() : null;
  }

  /**
   * For a request under way, whose JWT has been verified.
   *
   * @throws UnauthenticatedException once it has expired
   */
  public void checkUnexpired(String jwt, long nowMillis) {
    try {
      if (recognise(jwt, nowMillis) == null
          && nowMillis
              >= JWTParser.parse(jwt)
                  .getJWTClaimsSet()
                  .getExpirationTime()
                  .toInstant()
                  .toEpochMilli()) {
        throw expired();
      }
    } catch (ParseException e) {
      throw forged();
    }
  }

  /**
   * Blocks, also to fetch keys. One at a time, so that a flood of forgeries takes at most one core.
   *
   * @throws UnauthenticatedException if the JWT is forged, expired or meant for someone else
   * @throws IOException if the provider's keys are out of reach
   */
  public synchronized Caller verify(String jwt) throws IOException {
    try {
      JWTClaimsSet claims = processor.process(parse(jwt), null);
      String name = claims.getStringClaim(nameClaim);
      Date expires = claims.getExpirationTime();
      if (name == null || name.getBytes(UTF_8).length > MAX_NAME_BYTES || expires == null) {
        throw new BadJWTException("it needs an expiry and a short " + nameClaim);
      }
      if (name.chars().anyMatch(Character::isISOControl)) {
        throw new BadJWTException("its " + nameClaim + " has a control character");
      }
      if (!expires.toInstant().isAfter(Instant.now())) {
        throw expired();
      }
      if (isIdToken(claims)) {
        throw new UnauthenticatedException(
            "the JWT is an ID token, which only tells a program who signed in; send an access"
                + " token");
      }
      checkRequired(claims);
      // The prefix keeps a provider's user apart from a named token, in the disclosure log.
      var caller = new Caller("jwt:" + name, Role.AUDITOR, aliases.aliasOf("jwt:" + name));
      verified.put(Token.hash(jwt), new Verified(caller, expires.toInstant().toEpochMilli()));
      return caller;
    } catch (BadJWTException e) {
      throw new UnauthenticatedException(
          "the JWT is refused ("
              + e.getMessage()
              + "); sign in again. If that does not help, check the clocks and this node's"
              + " settings");
    } catch (RateLimitReachedException e) {
      throw unknownKey();
    } catch (KeySourceException e) {
      LOG.warn("can't fetch the identity provider's keys: {}", e.getMessage());
      throw new IOException(OUT_OF_REACH, e);
    } catch (ParseException | BadJWSException | JOSEException e) {
      throw forged();
    } catch (BadJOSEException e) {
      throw unknownKey();
    }
  }

  /** The name behind a {@link Caller#alias}, for this peer's own disclosure log. */
  public String nameOf(String alias) {
    return aliases.nameOf(alias);
  }

  private static List<Key> strong(List<Key> keys) {
    List<Key> strong =
        keys.stream()
            .filter(
                key ->
                    !(key instanceof RSAKey rsa && rsa.getModulus().bitLength() < LEAST_RSA_BITS))
            .toList();
    if (strong.isEmpty() && !keys.isEmpty()) {
      throw new UnauthenticatedException(
          "the JWT's RSA key has fewer than %d bits, so it could be forged; the identity provider needs a longer key"
              .formatted(LEAST_RSA_BITS));
    }
    return strong;
  }

  /**
   * Most providers give both kinds of token the type {@code JWT}, so only the claims tell them
   * apart. Some copy the nonce into their access tokens, which then have a scope too.
   */
  private static boolean isIdToken(JWTClaimsSet claims) {
    Set<String> names = claims.getClaims().keySet();
    return names.contains("at_hash")
        || names.contains("c_hash")
        || "id".equals(claims.getClaim("token_use"))
        || "ID".equals(claims.getClaim("typ"))
        || (names.contains("nonce") && !names.contains("scope") && !names.contains("scp"));
  }

  private void checkRequired(JWTClaimsSet claims) {
    required.forEach(
        (path, wanted) -> {
          if (!valuesOf(claims, path).contains(wanted)) {
            throw new UnauthenticatedException(
                "the JWT is genuine, but its claim `%s` does not make you an auditor here; ask this peer's owner"
                    .formatted(String.join(".", path)));
          }
        });
  }

  private static List<String> valuesOf(JWTClaimsSet claims, List<String> path) {
    Object claim = claims.getClaims();
    for (String name : path) {
      claim = claim instanceof Map<?, ?> fields ? fields.get(name) : null;
    }
    return switch (claim) {
      case null -> List.of();
      case List<?> values -> values.stream().map(String::valueOf).toList();
      case String words when SCOPES.contains(path) -> List.of(words.split(" "));
      default -> List.of(claim.toString());
    };
  }

  /** A key that is not known here shows a forgery only if the provider could be asked for it. */
  private UnauthenticatedException unknownKey() throws IOException {
    if (isOutOfReach) {
      throw new IOException(OUT_OF_REACH);
    }
    return forged();
  }

  private static UnauthenticatedException expired() {
    return new UnauthenticatedException("the JWT has expired; sign in again");
  }

  private static JWT parse(String jwt) throws ParseException {
    try {
      return JWTParser.parse(jwt);
    } catch (RuntimeException _) {
      throw forged(); // The library fails in this way on some texts, such as a header that is null.
    }
  }

  private static UnauthenticatedException forged() {
    return new UnauthenticatedException(
        "the JWT is not signed by this peer's identity provider; sign in there");
  }

  private JWKSource<SecurityContext> source(URI keys) throws IOException {
    if ("file".equals(keys.getScheme())) {
      try {
        return new ImmutableJWKSet<>(JWKSet.load(Path.of(keys).toFile()));
      } catch (ParseException e) {
        throw new IOException(Path.of(keys) + " is not a JWK set: " + e.getMessage(), e);
      }
    }
    var fetcher =
        new DefaultResourceRetriever(
            FETCH_TIMEOUT_MILLIS,
            FETCH_TIMEOUT_MILLIS,
            MAX_KEY_SET_BYTES,
            /* disconnectAfterUse= */ true,
            Http.systemTrust().getSocketFactory());
    ResourceRetriever watched =
        url -> {
          isOutOfReach = true;
          Resource fetched = fetcher.retrieveResource(url);
          try {
            var _ = JWKSet.parse(fetched.getContent());
          } catch (ParseException e) {
            throw new IOException(url + " gave no JWK set", e);
          }
          isOutOfReach = false;
          return fetched;
        };
    return JWKSourceBuilder.<SecurityContext>create(keys.toURL(), watched)
        .refreshAheadCache(false)
        .outageTolerant(true)
        .build();
  }
}
