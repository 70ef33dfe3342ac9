package org.peerlog.access;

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
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Tokens;
import org.peerlog.value.SizeLimits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's own identity provider, whose signed JWTs make their holders auditors at that member's
 * peer. Only public-key signatures count, so nothing that this node holds can forge one.
 */
public final class IdentityProvider {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityProvider.class);
  private static final int FETCH_TIMEOUT_MILLIS = 3000;
  private static final int MAX_KEY_SET_BYTES = 1 << 20;
  private static final int MAX_NAME_BYTES = SizeLimits.NAME_BYTES - "jwt:".length();

  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private final String nameClaim;

  /**
   * By the JWT's hash. A signature costs as much as a small query, so it is checked once a minute.
   */
  private final Cache<String, Verified> verified =
      Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofMinutes(1)).build();

  private record Verified(Caller caller, long expiresAtMillis) {}

  /**
   * @param keys a JWK set: a file, read now, or a URL, fetched when needed and as keys rotate
   * @param nameClaim the claim that names the auditor
   */
  public IdentityProvider(String issuer, String audience, URI keys, String nameClaim)
      throws IOException {
    this.nameClaim = nameClaim;
    var algorithms = new HashSet<JWSAlgorithm>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, source(keys)));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    var claims =
        new DefaultJWTClaimsVerifier<SecurityContext>(
            audience,
            new JWTClaimsSet.Builder().issuer(issuer).build(),
            new HashSet<>(List.of("exp", nameClaim)));
    claims.setMaxClockSkew(5);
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
        throw new UnauthenticatedException("the JWT has expired; sign in again");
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
      // The prefix keeps a provider's user apart from a named token, in the disclosure log.
      var caller = new Caller("jwt:" + name, Role.AUDITOR);
      verified.put(Token.hash(jwt), new Verified(caller, expires.toInstant().toEpochMilli()));
      return caller;
    } catch (BadJWTException e) {
      throw new UnauthenticatedException(
          "the JWT is refused (" + e.getMessage() + "); sign in again");
    } catch (RateLimitReachedException e) {
      throw forged(); // It names a key that the provider did not have a moment ago.
    } catch (KeySourceException e) {
      LOG.warn("can't fetch the identity provider's keys: {}", e.getMessage());
      throw new IOException("the identity provider's keys are out of reach", e);
    } catch (ParseException | BadJOSEException | JOSEException e) {
      throw forged();
    }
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

  private static JWKSource<SecurityContext> source(URI keys) throws IOException {
    if ("file".equals(keys.getScheme())) {
      try {
        return new ImmutableJWKSet<>(JWKSet.load(Path.of(keys).toFile()));
      } catch (ParseException e) {
        throw new IOException(Path.of(keys) + " is not a JWK set: " + e.getMessage(), e);
      }
    }
    var fetcher =
        new DefaultResourceRetriever(FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_KEY_SET_BYTES);
    return JWKSourceBuilder.<SecurityContext>create(keys.toURL(), fetcher)
        .refreshAheadCache(false)
        .outageTolerant(true)
        .build();
  }
}
