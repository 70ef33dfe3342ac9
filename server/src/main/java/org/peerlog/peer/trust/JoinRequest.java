package org.peerlog.peer.trust;

import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.interfaces.ECPublicKey;
import org.bouncycastle.asn1.pkcs.PKCSObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequest;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequestBuilder;

/**
 * What a node asks the authority to vouch for. It travels as a PKCS #10 request, whose signature
 * proves that the sender holds the private key.
 */
public record JoinRequest(Claims claims, Endpoint endpoint, PublicKey key) {
  private static final String LABEL = "CERTIFICATE REQUEST";

  public static String write(Claims claims, Endpoint endpoint, KeyPair keys) {
    URI url = URI.create(endpoint.url());
    String link = "link://" + url.getHost() + ":" + endpoint.linkPort();
    GeneralName[] names = {uri(claims.uri()), uri(url.toString()), uri(link)};
    try {
      var extension =
          Extension.create(Extension.subjectAlternativeName, false, new GeneralNames(names));
      return Pem.encode(
          LABEL,
          new JcaPKCS10CertificationRequestBuilder(subject(claims), keys.getPublic())
              .addAttribute(
                  PKCSObjectIdentifiers.pkcs_9_at_extensionRequest, new Extensions(extension))
              .build(new JcaContentSignerBuilder(Keys.SIGNATURE).build(keys.getPrivate()))
              .getEncoded());
    } catch (IOException | OperatorCreationException e) {
      throw new TrustException("the request cannot be signed: " + e.getMessage(), e);
    }
  }

  /** The text may be hostile. */
  public static JoinRequest read(String text) {
    try {
      var request = new JcaPKCS10CertificationRequest(Pem.decode(LABEL, text));
      PublicKey key = request.getPublicKey();
      byte[] signed = request.toASN1Structure().getCertificationRequestInfo().getEncoded();
      if (!(key instanceof ECPublicKey) || !Keys.verify(key, signed, request.getSignature())) {
        throw new TrustException("the request was changed after signing; ask for it again");
      }
      GeneralName[] names =
          GeneralNames.fromExtensions(
                  request.getRequestedExtensions(), Extension.subjectAlternativeName)
              .getNames();
      URI url = URI.create(names[1].getName().toString());
      URI link = URI.create(names[2].getName().toString());
      String host = url.getHost().replace("[", "").replace("]", "");
      return new JoinRequest(
          Claims.parse(names[0].getName().toString()),
          new Endpoint(host, url.getPort(), link.getPort()),
          key);
    } catch (TrustException e) {
      throw e;
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      // Bouncy Castle reports damaged input with many kinds of unchecked exception.
      throw new TrustException("this is not a request made by `peerlog member request`", e);
    }
  }

  /** With no common name, since clients would take that for a host's. */
  static X500Name subject(Claims claims) {
    return new X500Name("O=Peerlog node,OU=" + claims.node());
  }

  static GeneralName uri(String text) {
    return new GeneralName(GeneralName.uniformResourceIdentifier, text);
  }
}
