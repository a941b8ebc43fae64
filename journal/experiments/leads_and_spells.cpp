// A step-by-step model of one ring under chat: through a whole reload, or in a cell whose machines lose their time in spells.
// journal/decisions/leads-and-stalls.md has what it showed.
//
//   g++ -std=c++20 -O2 -o ring leads_and_spells.cpp && ./ring rate=3700 stop=0.09
//   ./ring cell=1200 stop_ms=10 rate=3300 calm=0.04 crowd=1.5
//
// With its defaults, it sizes microbatches as 0.14.0 does. Times are in ms.
#include <bits/stdc++.h>
using namespace std;

map<string, double> P = {
    {"rate", 4400}, {"seeds", 8}, {"seed0", 1}, {"knee", 0}, {"reload", 1}, {"trace", 0},
    {"pool", 811000},   // rows that two generations share; 0 is room for two
    {"stop", 0}, {"stop_ms", 15},                     // the share of time that each host is stopped, and for how long
    {"hop", 0.8}, {"flag", 0.1}, {"jitter", 0.5}, {"token_us", 30}, {"tick", 6},  // `measured` in simulated_reload.py
    {"slices", 8},      // a prefill step can pause after each of so many parts; 1 is never
    {"split", 0},       // a layer may also be cut by rows to fill a gap, which costs its fixed 1 ms again
    {"notice", 0},      // 1: a stage hears of a microbatch when the stage before starts it; 0: 3 ms before it is due
    {"overrun", 0.25},  // the share of a part that may hold an announced microbatch up
    {"patience", 99},   // how long a stage waits for an announced microbatch that is late
    {"job", 1200},      // the most rows in a prefill step
    {"aim", 197},       // of a trip
    {"quick", 190},     // the aim while nothing queues, or while memory is short
    {"taper", 0.05},    // how much fuller than the mean a microbatch may be
    {"spare", 1},       // under a queue, streams that are ahead give up their seats
    {"stay", 1},        // later turns stay on the old generation: 0 never, 1 if that does not prolong the drain, 2 until 270 s
    {"reserve", 0.01},  // of the pool, for answers to grow into
    {"refuse_s", 36},   // a prompt that has waited so long is refused
    {"late_rows", 1e9}, // a prompt that cannot be on time is refused at once if so many late rows already wait
    {"transit", 1240},    // if not 0, prefill steps are sized so that their measured trip takes this long
    {"doubt", 100},     // a prompt is late unless it is forecast to have this much time to spare
    {"blind", 1},       // prompts go in order of arrival, and their size plays no part in who is late; 0 is by deadline
    {"cell", 0},        // so many seconds in a cell with spells of theft, in place of a reload
    {"calm", 0.03}, {"memory", 12}, {"give_up", 1}, {"most_margin", 0.075}, {"margin_gain", 1.5e-4}, {"behind_share", 0.01}, {"settled", 40},
    {"debt", 1200}, {"lead", 1200}, {"sit", 0}, {"keep", 500}, {"keep_usual", 1e9}, {"most_free", 0.6}, {"prefill_room", 1.6}, {"pressed_ms", 200},
    {"horizon", 0}, {"quantile", 0.05}, {"want", 0}, {"want_pressed", 0}, {"cap", 0.85}, {"cap_pressed", 0.85}, {"worth", 1.04}, {"rise", 0}, {"floor", 0}, {"gap_memory", 8000}, {"hopeless", 1e9},{"holds",0}, {"crowd", 0}, {"space", 0}, {"sit_over", 0}, {"hush", 0}, {"spread", 0}, {"spread_s", 0.2}, {"worth_behind", 1.04}, {"free_behind", 0}, {"transit_spread", 0},{"least",400},
    {"window", 1.2},    // of prefill in the ring, in steps for each stage
};
#define X(n) const double n = P[#n]
constexpr int S = 12;
constexpr double FIXED = 8, ROW = .04, WIRE = .0137, INF = 1e18;
double step(double rows) { return FIXED + ROW * rows; }
double trip(double rows) { return S * step(rows) + 5 * WIRE * rows; }

struct Turn { double pause; int user, answer; };
struct Talk { int topic; vector<Turn> turns; };
struct Request {
    Talk *talk; int turn, history, cached, gen, prompt = 0, left = 0, own = 0, count = 0;
    double at = 0, deadline = 0, first = INF, last = 0, due = 0, longest = 0;
    bool ahead = false, started = false, late = false, refused = false;
    int answer() { return talk->turns[turn].answer; }
    bool slow() { return count && (last - first > 200 * (count - 1) + 1e-6 || longest > 2000); }
    bool good() { return !refused && first <= deadline && !slow(); }
};
struct Batch { int gen, rows; double slices = 0, ready = 0, left_at = 0; vector<Request *> streams; int largest = 0; };
struct Stage { bool busy = false; deque<Batch *> decode, prefill; map<Batch *, double> coming; double link = 0, timer = 0; };
struct Result { double offered, good, worst, big, late, slow, refused, reload, gap, first, dfix, pfix, idle, full; };

Result run(double rate, int seed) {
    const double reload = P["reload"] && !P["cell"]; X(pool); X(stop); X(stop_ms); X(hop); X(flag); X(jitter); X(token_us); X(tick); X(slices); X(notice);
    X(split); X(overrun); X(patience); X(late_rows); X(blind); X(doubt); X(aim); X(quick); X(taper); X(spare); X(stay); X(reserve); X(refuse_s); X(window); X(trace);
    X(cell); X(calm); X(memory); X(give_up); X(most_margin); X(margin_gain); X(behind_share); X(settled); X(debt); X(lead); X(sit); X(keep); X(keep_usual);
    X(most_free); X(prefill_room); X(pressed_ms); X(horizon); X(quantile); X(want); X(want_pressed); X(cap); X(cap_pressed); X(worth); X(rise); X(gap_memory); X(hopeless); X(least); X(holds); X(crowd); X(space); X(sit_over); X(hush); double left_at = 0, spaced_at = 0; X(spread); X(spread_s); X(worth_behind); X(free_behind); X(transit_spread); double deviation = 0, peak = 0;
    const double floor_aim = P["floor"];
    double job = P["job"], transit_aim = P["transit"], late_waiting = 0;
    mt19937_64 rng(seed), mix(seed + 1000);
    auto unit = [](auto &r) { return uniform_real_distribution<>(1e-12, 1)(r); };
    auto draw = [&](double median, double sigma, double most) { return min(most, median * exp(sigma * normal_distribution<>()(mix))); };
    auto noise = [&] { return -log(unit(rng)) * jitter * (unit(rng) < .005 ? 20 : 1); };
    double now = 0; long order = 0;
    using Event = tuple<double, long, function<void()>>;
    auto later = [](const Event &a, const Event &b) { return tie(get<0>(a), get<1>(a)) > tie(get<0>(b), get<1>(b)); };
    priority_queue<Event, vector<Event>, decltype(later)> events(later);
    auto at = [&](double t, function<void()> f) { events.emplace(t, order++, move(f)); };
    vector<double> stops[6];
    for (auto &each : stops) for (double t = 0; stop && t < 7e5; t += stop_ms) each.push_back(t -= log(unit(rng)) * stop_ms * (1 / stop - 1));
    vector<double> stolen;
    for (mt19937_64 spells(seed + 7); cell && stolen.size() < cell + 200;) {
        stolen.insert(stolen.end(), 30 + 120 * unit(spells), calm);
        double share = .1 + .5 * unit(spells);
        stolen.insert(stolen.end(), 10 + 50 * unit(spells), share);
    }
    for (auto &each : stops) for (double t = 0; cell && t < (cell + 190) * 1e3; t += stop_ms) each.push_back(t -= log(unit(rng)) * stop_ms * (1 / stolen[t / 1e3] - 1));
    auto awake = [&](int s, double t) {
        auto &v = stops[s / 2]; auto i = upper_bound(v.begin(), v.end(), t);
        return i == v.begin() ? t : max(t, i[-1] + stop_ms);
    };
    auto head_free = [&](double t) { return awake(0, fmod(t, 250) < tick ? t - fmod(t, 250) + tick : t); };

    int system[200], users[2][200] = {}; bool seen[2][200] = {}; vector<double> zipf;
    for (int k = 0; k < 200; k++) system[k] = round(draw(150, .6, 2000)), zipf.push_back(1. / (k + 1));
    discrete_distribution<> topic(zipf.begin(), zipf.end());
    deque<Talk> talks; deque<Request> all; Stage stage[S];
    vector<Request *> waiting, ready[2];
    const double began = 120e3, lent = reload ? began + 19e3 : INF, switched = lent + 2e3;
    double retired = reload ? INF : began + (cell ? cell * 1e3 : 150e3), held = 0, lost = 8, behind = 0, transit = 1200, pressure = 0, short_at = -INF;
    double dfix = 0, pfix = 0, busy = 0, full = 0; int streams[2] = {}, ahead[2] = {}, cars[2] = {}, open[2] = {}, flying = 0;
    double read_rate = 0, read_now = 0, gap_streams = 0, gap_tokens = 0, tokens_now = 0, gap_peak = 0, firsts = 0, misses = 0, strain = .9, reported = .9, wait = 0, decode_share = .3, needed = 200;
    vector<double> strains{.8, .9, 1, 1.1}; set<Request *> running; int counts[2] = {}; double sizes[2] = {};
    auto rival = [&] { auto one = [&] { return strains[strains.size() - 1 - rng() % min<size_t>(strains.size(), 2400)]; }; return min(one(), one()); };
    deque<tuple<Talk *, int, int>> moved; double debit = 0; multiset<int> in_flight; set<Request *> old;
    auto scored = [&](double t) { return began <= t && t < retired + 30e3; };
    function<void(int)> dispatch;

    function<void(Talk *, int, int, int, int)> ask = [&](Talk *talk, int turn, int history, int cached, int gen) {
        if (cell && turn && cached && reported > 1.05 && rival() < 1.05) return moved.push_back({talk, turn, history});
        Request *r = &all.emplace_back(Request{talk, turn, history, cached, gen});
        int wanted = now >= switched, longest = 0;
        if (wanted && !gen && cached && stay) {
            for (auto o : old) longest = max(longest, o->answer() - o->count);
            wanted = stay == 2 ? now + 200 * r->answer() > began + 270e3 : r->answer() + 10 > longest;
        }
        if (wanted != gen) r->cached = 0;
        r->gen = wanted, r->at = now, r->prompt = history + talk->turns[turn].user + 2, r->deadline = now + 2000 + r->prompt / 4.;
        r->left = r->prompt - max(r->cached, seen[wanted][talk->topic] ? system[talk->topic] : 0) / 16 * 16;
        if (!wanted) old.insert(r);
        open[wanted]++, waiting.push_back(r), dispatch(0);
    };
    auto close = [&](Request *r) {
        if (r->started) held -= r->own + (--users[r->gen][r->talk->topic] ? 0 : system[r->talk->topic]);
        old.erase(r);
        if (!--open[r->gen] && !r->gen && now > switched) retired = min(retired, now);
        int history = r->prompt + r->count, cached = r->refused ? r->cached : history;
        if (r->turn + 1 < (int)r->talk->turns.size())
            at(now + r->talk->turns[r->turn + 1].pause, [&, r, history, cached] { ask(r->talk, r->turn + 1, history, cached, r->gen); });
    };
    function<void()> arrive = [&] {
        Talk *talk = &talks.emplace_back(Talk{topic(mix)});
        do talk->turns.push_back({1e3 * draw(5, .8, 60), (int)ceil(draw(200, 1.1, 4000)), (int)max(1., round(draw(130, .8, 800)))});
        while (unit(mix) >= 1 / 1.7);
        // In a cell, a ring is offered three times its share, and takes what finds it less strained than two others.
        if (cell && (debit += 1. / 3, now < 60e3 ? unit(rng) > 1. / 3 : strain >= rival() + 2e-4 * debit)) talks.pop_back();
        else {
            debit--, ask(talk, 0, system[talk->topic], 0, now >= switched);
            if (moved.size() && unit(rng) < .02 + moved.size() / 2000.) { auto [t, turn, history] = moved[0]; moved.pop_front(), ask(t, turn, history, 0, 0); }
        }
        at(now - log(unit(mix)) * 1.7 * 176e3 / rate / (cell ? 3 : 1), arrive);
    };

    // The head. Its whole plan is the number of microbatches, from the time that trips have lately lost.
    auto seats = [&](double ms) { return max(1., (ms - lost - trip(0)) / (trip(1) - trip(0))); };
    auto period = [&](double n, int count, double share) { return max({count * (step(n / count) + holds * lost / S) / share, count * (step(n / count) + crowd * min(lost, 5 * deviation) / S), trip(n / count) + lost}); };
    auto shortest = [&](double n, double share) { double best = INF; for (int c = 1; c <= min(n, 40.); c++) best = min(best, period(n, c, share)); return best; };
    auto plan = [&] {
        bool is_short = now < short_at + 3000, pressed = wait > pressed_ms && !is_short;
        double target = give_up && seats(200) < 20 ? trip(200) + lost : 200, all_streams = max(1, streams[0] + streams[1]);
        double longest = target / 200 * min(pressed ? aim : quick, aim - max(200 * behind, min(15., spread * peak)));
        int rest[2] = {}; vector<double> leads;
        for (auto r : running) leads.push_back(r->due - 200 - r->last);
        if (horizon && leads.size()) {
            erase_if(leads, [&](double l) { return l < -hopeless; }); leads.push_back(0);
            auto q = leads.begin() + quantile * leads.size(); nth_element(leads.begin(), q, leads.end());
            longest = clamp(200 + (*q - (pressed ? want_pressed : want)) / horizon, floor_aim, pressed ? aim : quick);
        }
        bool is_behind = longest < quick - 1;
        for (auto r : running) rest[r->gen] += r->due - 200 - r->last > (pressed || is_behind ? keep : keep_usual);
        double seated[2] = {streams[0] - sit * rest[0], streams[1] - sit * rest[1]};
        if (sit_over && shortest(all_streams, cap) > longest) {
            for (auto r : running) seated[r->gen] -= sit_over * (r->due - 200 - r->last > keep);
            if (seated[0] < 1) seated[0] = 1;
        }
        longest = max(longest, shortest(max(1., seated[0] + seated[1]), pressed ? cap_pressed : cap));
        if (!give_up) longest = max(longest, trip(20) + lost);
        double free = !flying && waiting.empty() ? 1 : pressed ? 0 : min(most_free, 1 - prefill_room * read_rate * ROW), own[2] = {};
        if (target > 200 || behind > .03) free = max(free, free_behind);
        for (int g : {0, 1}) if (streams[g]) counts[g] = ceil(seated[g] / seats(longest)), own[g] = counts[g] * (step(seated[g] / counts[g]) + holds * lost / S) / longest;
        decode_share = own[0] + own[1];
        for (int g : {0, 1}) if (streams[g]) {
            double share = own[g] + max(0., free - decode_share), ms = min(longest, period(seated[g], counts[g], share));
            while (counts[g] < seated[g] && (target > 200 || behind > .03 || longest > 200 ? worth_behind : worth) * period(seated[g], counts[g] + 1, share) <= ms) ms = period(seated[g], ++counts[g], share);
            sizes[g] = seats(longest);
        }
        needed = longest;
    };
    double planned_at = -INF, back_at = 0;
    auto microbatch = [&]() -> Batch * {
        if (now > planned_at + 40) planned_at = now, plan();
        int gen = -1, size = 0;
        for (int g : {0, 1}) {
            if (ready[g].empty() || cars[g] >= max(1, counts[g])) continue;
            sort(ready[g].begin(), ready[g].end(), [](auto a, auto b) { return a->due < b->due; });
            if (gen >= 0 && ready[gen][0]->due < ready[g][0]->due) continue;
            gen = g, size = ceil(min({(double)ready[g].size(), max(1., sizes[g]), (1 + taper) * streams[g] / max(1, counts[g])}));
        }
        if (gen < 0) return nullptr;
        if (double t = left_at + space * (trip(size) + lost) / max(1, counts[0] + counts[1]); now < t - 1e-6) {
            if (spaced_at != t) at(spaced_at = t, [&] { dispatch(0); });
            return nullptr;
        }
        left_at = now;
        auto b = new Batch{gen, size, 0, now, now, {ready[gen].begin(), ready[gen].begin() + size}};
        ready[gen].erase(ready[gen].begin(), ready[gen].begin() + size), cars[gen]++, in_flight.insert(size);
        b->largest = *in_flight.rbegin(), b->left_at = back_at > now - 15 ? back_at : now;
        int overdue = 0;
        for (auto r : b->streams) overdue += r->due < now + 190 && r->count > settled;
        behind = clamp(behind + margin_gain * (overdue - behind_share * size), 0., most_margin);
        return b;
    };
    auto prefill = [&](int most) -> Batch * {
        double rows_per_ms = job / (transit / (S + 1)), room = (now >= lent && now < retired && pool ? pool : 15e5) * (1 - reserve);
        late_waiting = 0, transit = flying ? transit : min(transit, 1000.);
        for (auto r : waiting) late_waiting += r->late * r->left;
        erase_if(waiting, [&](auto r) {
            bool turns_late = !r->late && now + transit + max(0., r->left - job) / rows_per_ms > r->deadline - doubt && (!r->started || r->left > job);
            if (blind) turns_late = !r->late && !r->started && now + transit > r->at + 2000 - doubt;
            r->late |= turns_late, r->refused = !r->started && (now > r->at + 1e3 * refuse_s || (turns_late && late_waiting >= late_rows));
            return r->refused && (close(r), true);
        });
        sort(waiting.begin(), waiting.end(), [&](auto a, auto b) { return pair(a->late, blind ? a->at : a->deadline) < pair(b->late, blind ? b->at : b->deadline); });
        Batch *b = nullptr; bool blocked = false; pressure = 0;
        for (auto r : waiting) {
            int own = r->prompt - system[r->talk->topic] + 8, need = own + (users[r->gen][r->talk->topic] ? 0 : system[r->talk->topic]);
            if (!r->started && (blocked || held + need > room - (r->late ? 20000 : 0))) { blocked = true, short_at = now; continue; }
            if ((!b || (b->gen == r->gen && b->rows < most)) && flying < window * job * S) {
                if (!b) b = new Batch{r->gen, 0, 0, now, now};
                if (!r->started) r->started = seen[r->gen][r->talk->topic] = true, r->own = own, held += need, users[r->gen][r->talk->topic]++;
                int rows = min<int>(r->left, most - b->rows);
                b->rows += rows;
                if (!(r->left -= rows)) b->streams.push_back(r);
            }
            pressure += r->left;
        }
        erase_if(waiting, [](auto r) { return !r->left; });
        return wait = pressure / rows_per_ms, read_now += b ? b->rows : 0, flying += b ? b->rows : 0, b;
    };
    auto returned = [&](Batch *b, bool decode) {
        if (decode) {
            double miss = min(now - b->left_at, 440.) - trip(b->largest) - lost;
            deviation += (abs(miss) - deviation) / (memory * max(1, counts[0] + counts[1]));
            lost += miss / ((rise && miss > 15 ? rise : memory) * max(1, counts[0] + counts[1])), back_at = now;
            cars[b->gen]--, in_flight.erase(in_flight.find(b->rows));
        } else {
            flying -= b->rows, transit += .1 * (now - b->left_at - transit);
            if (transit_aim) job = clamp(job + .02 * (transit_aim - transit_spread * peak - (now - b->left_at)), least, P["job"]);
        }
        int overdue = 0;
        for (auto r : b->streams) {
            if (r->count++) r->longest = max(r->longest, now - r->last), overdue += now > r->due && r->count > 25;
            else r->first = r->due = now, streams[r->gen]++, running.insert(r), firsts++, misses += now > r->deadline;
            tokens_now++, misses += r->count == r->answer() && now > r->due;
            r->last = now, r->due = clamp(r->due, now - debt, now + lead) + 200, r->own++, held++;
            ahead[r->gen] -= r->ahead, ahead[r->gen] += r->ahead = r->due > now + 500 && r->count < r->answer();
            if (r->count < r->answer()) ready[r->gen].push_back(r);
            else streams[r->gen]--, running.erase(r), close(r);
        }
        stage[0].coming.erase(b), delete b;
        dispatch(0);
    };

    // A stage. Decode goes first. Prefill runs a part at a time, if that ends before decode is due.
    auto forward = [&](int s, Batch *b, bool decode) {
        double t = now + flag;
        if (s == S - 1) return at(head_free(now + hop + noise()) + b->streams.size() * token_us / 1e3, [=, &returned] { returned(b, decode); });
        if (s % 2 && decode) t = now + b->rows * WIRE + hop + noise(), stage[s].link = max(stage[s].link, now) + b->rows * WIRE * (stage[s].link > now);
        else if (s % 2) t = (stage[s].link = max(stage[s].link, now) + b->rows * WIRE) + hop + noise();
        if (s % 2) t = awake(s, t);
        (decode ? stage[s + 1].decode : stage[s + 1].prefill).push_back(b), b->ready = t, b->slices = 0;
        at(t, [&, s] { dispatch(s + 1); });
    };
    auto occupy = [&](int s, double ms, function<void()> then) {
        stage[s].busy = true, busy += scored(now) * ms, ms += (flag + noise() / 2) * min(1., ms / 6);
        at(awake(s, now + ms), [&, s, then] { stage[s].busy = false, then(), dispatch(s); });
    };
    dispatch = [&](int s) {
        Stage &me = stage[s];
        auto sleep = [&](double t) { if (me.timer <= now || t < me.timer) at(me.timer = t, [&, s] { dispatch(s); }); };
        if (me.busy) return;
        if (double t = s ? awake(s, now) : head_free(now); t > now) return sleep(t);
        Batch *b = s ? nullptr : microbatch();
        if (s && me.decode.size() && me.decode[0]->ready <= now) b = me.decode[0], me.decode.pop_front(), me.coming.erase(b);
        if (b) {
            int next = (s + 1) % S;
            double due = now + step(b->rows) + (!next ? hop + b->rows * token_us / 1e3 : next % 2 ? flag : hop + b->rows * WIRE);
            at(notice ? now : due - 3, [&, next, b, due] { stage[next].coming[b] = due; });
            dfix += scored(now) * FIXED;
            return occupy(s, step(b->rows), [&, s, b] { forward(s, b, true); });
        }
        double due = INF;
        for (auto [_, t] : me.coming) if (t + patience > now) due = min(due, t);
        if (!s && me.prefill.empty() && (b = prefill(job))) me.prefill.push_back(b);
        if (me.prefill.empty() || (b = me.prefill[0])->ready > now) return s ? void() : sleep(now + 20);
        while (s && !b->slices && me.prefill.size() > 1) {  // Steps that have caught up are joined.
            auto next = find_if(me.prefill.begin() + 1, me.prefill.end(), [&](auto o) { return o->gen == b->gen; });
            if (next == me.prefill.end() || (*next)->ready > now || b->rows + (*next)->rows > job) break;
            b->rows += (*next)->rows, b->streams.insert(b->streams.end(), (*next)->streams.begin(), (*next)->streams.end());
            delete *next, me.prefill.erase(next);
        }
        double share = floor(b->slices + 1 + 1e-6) - b->slices, part = step(share * b->rows) / slices;
        if (now + part * (1 - overrun) > due) {
            if (!split || due - now < 2 * FIXED / slices) return sleep(max(now + .01, due + patience));
            part = due - now, share = (part - FIXED / slices) / (ROW * b->rows / slices);
        }
        pfix += scored(now) * FIXED / slices;
        occupy(s, part, [&, s, b, share] { if ((b->slices += share) > slices - 1e-6) stage[s].prefill.pop_front(), forward(s, b, false); });
    };
    function<void()> watch = [&] {
        read_rate += (read_now / 200 - read_rate) * 200 / 4000, gap_streams += (streams[0] + streams[1] - gap_streams) * 200 / gap_memory, gap_tokens += (tokens_now - gap_tokens) * 200 / gap_memory;
        read_now = tokens_now = 0, firsts *= .99, misses *= .99;
        peak = max(deviation, peak + (deviation - peak) * .2 / spread_s);
        double gap = min(1.3, gap_streams / (gap_tokens + .2)); gap_peak = max(gap, gap_peak + (gap - gap_peak) * .01);
        reported = max(gap_peak, (wait + (flying ? transit : 500)) / 2000) + 2 * misses / (20 + firsts);
        if (hush) reported = max(reported, hush * (trip(in_flight.empty() ? 1 : *in_flight.rbegin()) + lost) / 200);
        strain = max(reported, .9) - .2 * max(0., 1 - decode_share - 1.3 * read_rate * ROW) * (reported <= 1) + wait / 4000;
        if (now > 40e3) strains.push_back(strain);
        full += scored(now) && now < short_at + 200;
        if (trace && !fmod(now, trace * 1e3)) printf("dev %.1f ", deviation), printf("stolen %.2f strain %.2f aim %.0f wait %.0f ", cell ? stolen[now / 1e3] : 0, strain, needed, wait), printf("%3.0f s streams %d/%d cars %d/%d held %.0fk waiting %zu lost %.1f behind %.1f transit %.0f\n", now / 1e3, streams[0], streams[1], cars[0], cars[1], held / 1e3, waiting.size(), lost, behind, transit);
        at(now + 200, watch);
    };
    for (arrive(), watch(); now < min(retired, began + max(400e3, cell * 1e3)) + 45e3;) {
        auto [t, _, f] = move(const_cast<Event &>(events.top()));
        events.pop(), now = t, f();
    }
    retired = min(retired, began + max(400e3, cell * 1e3));
    double span = retired + 30e3 - began, n = 0, bigs = 0, answered = 0; Result out{};
    vector<double> asked(span / 1e3 + 1), good(asked);
    for (auto &r : all) if (scored(r.at)) {
        n++, out.offered += r.answer() / span * 1e3, out.good += r.good(), out.refused += r.refused, out.late += !r.refused && r.first > r.deadline;
        out.slow += r.first <= r.deadline && r.slow(), asked[(r.at - began) / 1e3]++, good[(r.at - began) / 1e3] += r.good();
        if (r.prompt > 2000) bigs++, out.big += r.good();
        if (r.count > 1 && r.good()) answered++, out.gap += (r.last - r.first) / (r.count - 1), out.first += r.first - r.at;
    }
    out.worst = 100;
    for (size_t i = 0; i + 10 < asked.size(); i++) out.worst = min(out.worst, 100 * reduce(&good[i], &good[i + 10]) / reduce(&asked[i], &asked[i + 10]));
    for (double *each : {&out.good, &out.late, &out.slow, &out.refused}) *each *= 100 / n;
    out.big *= 100 / bigs, out.gap /= answered, out.first /= answered, out.reload = (retired - began) / 1e3, out.full = full * 200 * 100 / span;
    out.dfix = 100 * dfix / S / span, out.pfix = 100 * pfix / S / span, out.idle = 100 - 100 * busy / S / span;
    return out;
}

Result mean(double rate) {
    Result sum{};
    for (int seed = P["seed0"]; seed < P["seed0"] + P["seeds"]; seed++) {
        Result one = run(rate, seed);
        for (size_t i = 0; i < sizeof one / sizeof(double); i++) ((double *)&sum)[i] += ((double *)&one)[i] / P["seeds"];
    }
    return sum;
}

int main(int count, char **words) {
    for (int i = 1; i < count; i++) P.at(string(words[i], strchr(words[i], '='))) = atof(strchr(words[i], '=') + 1), printf("%s ", words[i]);
    Result r = mean(P["rate"]);
    if (P["knee"]) {
        double low = 2000, high = 6400;
        for (int i = 0; i < 7; i++) (mean((low + high) / 2).good >= 95 ? low : high) = (low + high) / 2;
        r = mean((low + high) / 2);
    }
    printf("| offered %.0f good %.1f worst %.0f big %.1f late %.1f slow %.1f refused %.1f reload %.0f gap %.0f first %.0f dfix %.1f pfix %.1f idle %.1f full %.0f\n",
           r.offered, r.good, r.worst, r.big, r.late, r.slow, r.refused, r.reload, r.gap, r.first, r.dfix, r.pfix, r.idle, r.full);
}
