package dev.semel.simulator.history;

/** Everything of a run that travels by number. */
public record Catalogues(
    Catalogue<ClientCommand> orders,
    Catalogue<Decision> decisions,
    Catalogue<EmittedEffect> intents) {
  public Catalogues() {
    this(new Catalogue<>("order"), new Catalogue<>("decision"), new Catalogue<>("intent"));
  }
}
