#!/usr/bin/env python3
"""A model of five nodes' loops and logs, in microseconds, to compare paces with no noise from a host."""
import heapq, itertools, random, sys
from multiprocessing import Pool

def run(rate, L, turn=2000, gap=5000, acks=0, slice=0, cue=-1, sync=2180, last=0, beat=15000, secs=12, gc=1.6, patient=0):
    R = random.Random(1); Q = []; ids = itertools.count(); now = 0; waits = []; commits = []; cpu = 0
    def at(t, g, tok=None): heapq.heappush(Q, (t, next(ids), g, tok))
    def spend(us, n):
        nonlocal cpu
        if (now + n * 6e5) % 3e6 < 13e4: us *= gc
        us *= R.lognormvariate(-.06, .35); cpu += us
        return us
    class O: pass
    logs = [O() for _ in range(5)]; loops = [[O() for _ in range(L)] for _ in range(5)]
    def writer(g, n):
        while True:
            if not g.fill: g.idle = True; yield None
            batch, g.fill = g.fill, []
            yield sync + (R.expovariate(1 / 1500) if R.random() < .1 else 0)
            for l, b in batch: l.durable.append(b)
            if cue >= 0:
                woken = [l for l in loops[n] if l.tok]
                for l in loops[n]: l.cued = True
                for l in woken: l.tok[0] = 0; l.tok = None; l.reading = True; at(now + 50, l.g)
                end = now + cue
                while now < end and any(l.reading for l in woken): yield 50
    def append(n, l, b):
        g = logs[n]; g.fill.append((l, b))
        if g.idle: g.idle = False; at(now + 50, g.g)
    def loop(l, n, i):
        r = rate / 5e6 / L; nxt = sealed = 0; nbeat = R.random() * beat; ntick = R.random() * 1e4
        cost = lambda us: spend(us, n); kept = 0
        reqs = []; outs = []; owed = calls = ran = 0; lastbeat = 0
        def vote(b):
            nonlocal calls
            b.votes += 1
            if b.votes == 3:
                yield cost(20 + 7 * len(b.reqs)); calls += len(b.reqs)
                for t in b.reqs: waits.append(now - t + 300 + R.random() * 1600 + R.random() * 700); commits.append(now - b.t)
        def flush(b=None):
            peers = {x.n for x in outs} if b is None else set(range(5)) - {n}
            for p in peers:
                yield cost(22)
                loops[p][i].inbox.append([x for x in outs if x.n == p] + ([b] if b else []))
            outs.clear()
        def outcomes(most):
            nonlocal owed, ran
            k = min(owed, most / 36)
            if k: owed -= k; ran += k; yield cost(50 + 36 * k)
        yield R.random() * 5000
        while True:
            start = now; cued, l.cued = l.cued, False
            frames, l.inbox = l.inbox, []; k = 0
            while nxt < start: reqs.append(nxt); nxt += R.expovariate(r); k += 1
            yield cost(25 + (20 + 7 * k if k else 0))
            for f in frames:
                yield cost(20)
                for b in f:
                    if b.n == n: yield from vote(b)
                    else: yield cost(15); append(n, l, b)
            on = now >= nbeat
            if on: k = (now - lastbeat) * r; lastbeat = now; nbeat = now + beat; owed += k; yield cost(100 + 8 * k)
            l.reading = False
            if on: yield cost(100 + 10 * k)
            if now >= ntick: ntick = now + 1e4; yield cost(8e4 * r)
            d, l.durable = l.durable, []
            for b in d:
                if b.n == n: yield from vote(b)
                else: outs.append(b)
            if acks: yield from flush()
            yield cost(6 * calls); calls = 0
            if now - sealed >= gap and reqs:
                late = kept < (now - patient if patient else sealed); sealed = now
                if (not slice or late) and not last: yield from outcomes(3000)
                yield cost(200 + 42 * len(reqs) + 3 * ran); ran = 0
                b = O(); b.n, b.reqs, b.votes, b.t = n, reqs, 0, now; reqs = []
                append(n, l, b); yield from flush(b)
                if last: yield from outcomes(last)
            elif slice: yield from outcomes(slice)
            if not owed and sealed < start: kept = now
            yield from flush()
            left = start + turn * (1.75 if cued else 1) - now
            if left > 200 and not l.cued: l.tok = [1]; at(now + left + 70, l.g, l.tok); yield None; l.tok = None
    for n, g in enumerate(logs):
        g.fill = []; g.idle = False; g.g = writer(g, n); at(0, g.g)
        for i, l in enumerate(loops[n]):
            l.inbox = []; l.durable = []; l.tok = None; l.cued = l.reading = False; l.g = loop(l, n, i); at(0, l.g)
    while now < secs * 1e6:
        now, _, g, tok = heapq.heappop(Q)
        if not tok or tok[0]:
            d = next(g)
            if d is not None: at(now + d, g)
    waits.sort(); commits.sort(); p = lambda v, q: v[int(len(v) * q)] / 1e3
    return '%5.0f us busy %.2f wait %5.1f %5.1f commit %4.1f' % (cpu / len(waits), cpu / now / 5 / L, p(waits, .5), p(waits, .99), p(commits, .5))

def one(s): return '%-52s' % s + ' |'.join(eval(f'run({r},{L},{s})') for r, L in ((68000, 3), (68000, 4)))
if __name__ == '__main__': print('\n'.join(Pool(4).map(one, sys.argv[1:])))
