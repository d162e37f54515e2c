package dev.semel.server.deploy;

import dev.semel.app.HandlerLimits;
import dev.semel.app.Handlers;
import dev.semel.format.Deployment;
import dev.semel.format.JarSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A node's jars, by their SHA-256. Every method may block, and one thread calls them all. */
public interface JarStore {
  /** Jars travel in parts of this size, which is the most that a request's body may have. */
  int PART_BYTES = HandlerLimits.BODY_BYTES;

  int MOST_BYTES = 256 << 20;

  boolean has(String sha256);

  /**
   * Stores the next part of a jar, and returns whether the whole jar is now durable here.
   *
   * @throws IllegalArgumentException if the whole does not have the jar's digest
   */
  boolean write(Deployment.Jar jar, long offset, byte[] part) throws IOException;

  byte[] read(String sha256, long offset) throws IOException;

  /**
   * Loads jars that are here, and registers their applications with these settings.
   *
   * @throws IllegalArgumentException saying why this node cannot run them
   */
  Map<String, Handlers> load(List<Deployment.Jar> jars, JarSettings settings) throws IOException;

  /** The cluster file's settings as they are now, without the built-in applications'. */
  JarSettings listedSettings() throws IOException;

  /** Whether this node has run a deployment that logs no settings. A restored folder has not. */
  boolean hasRun(Deployment deployment) throws IOException;

  /** Whether the cluster file still has every setting that an earlier release gave its jars. */
  boolean listsFormerSettings() throws IOException;

  /** Puts a proposal's jars into the archive, if there is one, so that a restore has them. */
  void archive(Deployment next) throws IOException;

  /** Notes a committed deployment for the next start, and deletes the jars that nobody needs. */
  void keep(Deployment deployment) throws IOException;

  /** Deletes the jars that were too new to go when this deployment was kept, or that came later. */
  void prune(Deployment deployment) throws IOException;
}
