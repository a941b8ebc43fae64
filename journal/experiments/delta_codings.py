"""Sizes of three codings of a delta. Give it SmolLM2-135M's model.safetensors."""
import numpy as np, pyzstd, sys, time, ml_dtypes
from safetensors.numpy import load_file
w=load_file(sys.argv[1])
old=np.concatenate([w[k].view(np.uint16).ravel() for k in sorted(w) if 'layers.1' in k])[:16<<20]
r=np.random.default_rng(0)
for share,kind in ((.01,'ulp'),(.01,'random'),(.001,'ulp'),(.1,'ulp')):
    m=r.random(len(old))<share; new=old.copy()
    new[m]=r.integers(1<<16,size=m.sum()) if kind=='random' else old[m]+r.choice([1,2,65535,65534],m.sum()).astype('u2')
    x=old^new
    def idx():
        i=np.flatnonzero(x); g=np.diff(i,prepend=0).astype('u4'); return pyzstd.compress(g.view('u1').reshape(-1,4).T.tobytes()+x[i].view('u1').reshape(-1,2).T.tobytes())
    def patch():
        P=pyzstd.CParameter; return pyzstd.compress(new.tobytes(),{P.windowLog:27,P.enableLongDistanceMatching:1},pyzstd.ZstdDict(old.tobytes(),is_raw=True).as_prefix)
    for n,f in (('xor zstd3',lambda:pyzstd.compress(x.tobytes())),('indices',idx),('patch-from',patch)):
        t=time.process_time(); s=len(f()); print(share,kind,n,f'{s/x.nbytes:.2%} {x.nbytes/1e6/(time.process_time()-t):.0f} MB/s')
