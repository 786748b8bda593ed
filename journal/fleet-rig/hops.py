"""Follows each append through the marks of the gateway and the nodes, along the copy that made the majority."""
import bisect, statistics

STAGES = "to-gateway in-gateway to-leader in-leader to-follower in-follower disk to-answer to-gateway out-of-gateway wake".split()


def report(files, waits):
    marks = {name: sorted((int(w[0]) / 1e3, w[2], int(w[4])) for w in map(str.split, open(file))) for name, file in files.items()}
    nodes = [name for name in marks if name != "gateway"]

    def times(name, tag, start, end, least=0, most=1 << 40):
        between = marks[name][bisect.bisect_left(marks[name], (start,)):bisect.bisect_left(marks[name], (end,))]
        return [at for at, kind, size in between if kind == tag and least <= size <= most]

    def follow(began, end):
        read = times("gateway", "fin", began, end, 4096, 4096)[0]
        sent = times("gateway", "usend", read, end, 4097)[0]
        answered = times("gateway", "fout", sent, end, 4096, 4096)[0]
        arrivals = sorted((at, name) for name in nodes for at in times(name, "urecv", sent, answered, 4097)[:1])
        received, leader = arrivals[0]
        passed = times(leader, "usend", received, answered, 4097)[0]
        copies = sorted((done, start, at) for at, name in arrivals for start in times(name, "ubatch", at, answered)[:1] for done in times(name, "uend", start, answered)[:1])
        done, start, at = copies[1]
        heard = times("gateway", "urecv", done, answered)[-1]
        replied = times(leader, "usend", done, heard)[-1]
        points = [began, read, sent, received, passed, max(at, passed), max(start, passed), done, replied, heard, answered, end]
        return [end - began] + [b - a for a, b in zip(points, points[1:])]

    rows, appends = [], [tuple(map(int, line.split())) for line in open(waits)]
    for began, took in appends:
        try:
            rows.append(follow(began, began + took + 1))
        except IndexError:
            pass
    rows.sort()
    print(f"  {len(rows)} of {len(appends)}: all", *STAGES)
    for name, low, high in (("typical", 0.4, 0.6), ("slowest", 0.99, 1)):
        print(" ", name, *(round(statistics.mean(it)) for it in zip(*rows[int(low * len(rows)):int(high * len(rows))])))
