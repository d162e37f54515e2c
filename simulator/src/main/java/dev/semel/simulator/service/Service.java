package dev.semel.simulator.service;

import dev.semel.engine.port.Answer;
import dev.semel.engine.port.Result;
import dev.semel.simulator.world.Dice;

/** An outside service. It need not answer a call. */
sealed interface Service permits FencedService, ThirdParty {
  Result.Failed TRY_AGAIN = new Result.Failed("503", /* maybeTaken= */ false, 0);

  /** The status of a final answer. It is random, so an effect that ran twice may show it. */
  static int decide(Dice dice) {
    return dice.chance(0.1) ? 402 : dice.between(200, 202);
  }

  static Answer answer(int status) {
    return new Answer(status < 300, status, new byte[0]);
  }
}
