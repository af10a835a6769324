import glob,json,collections,sys
for f in sorted(glob.glob('*.json')):
    r=json.load(open(f)); C=collections.Counter(); R=collections.defaultdict(list)
    for l in open(f[:-4]+'tally'):
        w=l.split()
        if w[0]=='connection': C[w[1]]+=1
        else: R[w[1]].append((w[2]=='true',float(w[3])))
    cpu=sum(o['cpu_s'] for o in r['operators']); runs=sum(map(len,R.values())); ok=sum(x for v in R.values() for x,_ in v)
    def med(v):
        v=sorted(t for x,t in v if x); return v[len(v)//2] if v else 0
    print(f[:-5], f"first_try {r.get('first_try',0):.4f} lost {r.get('lost_with_door',0)} ok {ok}/{runs}, {1000*cpu/r['issued']:.1f} ms, {sum(C.values())/runs:.2f} conns;",
      '; '.join(f"{k[:5]} {C[k]/len(v):.2f}c {100*sum(x for x,_ in v)/len(v):.0f}% {med(v):.2f}s" for k,v in sorted(R.items())))
