package dev.semel.server.security;

import dev.semel.http.TlsContents;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the contents of TLS files show by themselves. */
final class TlsChecks {
  private static final Comparator<X509Certificate> BY_END =
      Comparator.comparing(X509Certificate::getNotAfter);

  private TlsChecks() {}

  /**
   * By file, the certificate at whose end it stops working. That is the first to end in a chain,
   * and the last among authorities, of which any one may be in use.
   */
  static Map<Path, X509Certificate> limits(TlsContents contents) {
    Map<Path, X509Certificate> limits = new TreeMap<>();
    if (contents.files().authority() != null) {
      limits.put(contents.files().authority(), Collections.max(contents.authorities(), BY_END));
    }
    if (contents.files().certificate() != null) {
      limits.put(contents.files().certificate(), Collections.min(wholeChain(contents), BY_END));
    }
    return limits;
  }

  /** Why no handshake could rely on these contents, or null. */
  static @Nullable String flawOf(TlsContents contents) {
    if (isCut(contents.authorityPem())) {
      return contents.files().authority() + " ends within a certificate";
    } else if (isCut(contents.certificatePem())) {
      return contents.files().certificate() + " ends within a certificate";
    } else if (contents.files().certificate() != null
        && !belongTogether(contents.key(), contents.chain().getFirst().getPublicKey())) {
      return contents.files().key() + " is not the key of " + contents.files().certificate();
    }
    return null;
  }

  /** Why this end's certificate is of no use at this time, or null. */
  static @Nullable String untimelinessOf(TlsContents contents, Instant now) {
    for (X509Certificate own : contents.chain().stream().limit(1).toList()) {
      Instant from = own.getNotBefore().toInstant();
      Instant until = own.getNotAfter().toInstant();
      if (now.isBefore(from) || now.isAfter(until)) {
        return contents.files().certificate() + " is valid only from " + from + " until " + until;
      }
    }
    return null;
  }

  static boolean isSignedByItsAuthority(TlsContents contents) {
    return !Collections.disjoint(wholeChain(contents), contents.authorities());
  }

  /** The chain, and those of the authorities that signed it. */
  private static List<X509Certificate> wholeChain(TlsContents contents) {
    List<X509Certificate> chain = new ArrayList<>(contents.chain());
    List<X509Certificate> authorities = contents.authorities();
    for (int i = chain.size() - 1; i < chain.size(); i++) {
      X509Certificate last = chain.get(i);
      authorities.stream()
          .filter(it -> hasSigned(it, last))
          .max(BY_END)
          .filter(it -> !chain.contains(it))
          .ifPresent(chain::add);
    }
    return chain;
  }

  private static boolean hasSigned(X509Certificate issuer, X509Certificate certificate) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException anothers) {
      return false;
    }
  }

  /** Readers of PEM skip an unfinished last block. */
  private static boolean isCut(String pem) {
    return pem.lastIndexOf("-----BEGIN") > pem.lastIndexOf("-----END")
        || (pem.contains("-----") && pem.lastIndexOf("-----END") > pem.lastIndexOf("-----") - 5);
  }

  private static boolean belongTogether(PrivateKey key, PublicKey certified) {
    if (key instanceof RSAKey own) {
      return certified instanceof RSAKey other && own.getModulus().equals(other.getModulus());
    }
    try {
      Signature signature =
          Signature.getInstance(
              switch (certified.getAlgorithm()) {
                case "EC" -> "SHA256withECDSA";
                case "DSA" -> "SHA256withDSA";
                default -> certified.getAlgorithm();
              });
      // The reader of PEM may give a key of another provider's.
      signature.initSign(
          KeyFactory.getInstance(certified.getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded())));
      byte[] signed = signature.sign();
      signature.initVerify(certified);
      return signature.verify(signed);
    } catch (GeneralSecurityException ofAnotherKind) {
      return false;
    }
  }
}
