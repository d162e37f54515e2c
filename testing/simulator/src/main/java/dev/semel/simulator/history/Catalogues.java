package dev.semel.simulator.history;

/** The commands, decisions and effects of a run. Bodies and records refer to them by number. */
public record Catalogues(
    Catalogue<ClientCommand> clientCommands,
    Catalogue<Decision> decisions,
    Catalogue<EmittedEffect> intents) {
  public Catalogues() {
    this(new Catalogue<>("order"), new Catalogue<>("decision"), new Catalogue<>("intent"));
  }
}
